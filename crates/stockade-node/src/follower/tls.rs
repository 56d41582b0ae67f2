//! Loads the TLS files of a follower's API and those of its upstream calls.
//!
//! Invariant: both are replaced together or not at all, so the exported expiry is the earliest one in use.

use stockade_client::{Client, ClientTlsConfig};
use tokio::sync::watch;

use super::FollowerConfig;
use crate::{ServeError, TlsConfig, api::TlsContext};

pub type UpstreamTlsReceiver = watch::Receiver<Option<ClientTlsConfig>>;

/// Returns a function that loads the API's context. Each successful call publishes the upstream settings.
pub fn create_tls_loader(
    config: &FollowerConfig,
) -> (impl Fn() -> Result<Option<TlsContext>, ServeError> + use<>, UpstreamTlsReceiver) {
    let (api_files, upstream_files) = (config.settings.api.tls.clone(), config.upstream_tls.clone());
    let (sender, receiver) = watch::channel(None);
    let load_context = move || {
        let mut context = api_files.as_ref().map(TlsConfig::load_context).transpose()?;
        if let Some(files) = &upstream_files {
            let (tls, expires_at_ms) = files.load_client_config()?;
            if let Some(context) = &mut context {
                context.expires_at_ms = context.expires_at_ms.min(expires_at_ms);
            }
            sender.send_replace(Some(tls));
        }
        Ok(context)
    };
    (load_context, receiver)
}

pub async fn forward_reloads(mut receiver: UpstreamTlsReceiver, client: Client) {
    while receiver.changed().await.is_ok() {
        receiver.borrow_and_update().iter().for_each(|tls| client.replace_tls(tls.clone()));
    }
}
