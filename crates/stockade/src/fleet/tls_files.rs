//! Where a replica's TLS files are, and the settings that name them.

use std::path::Path;

use serde::Deserialize;
use stockade_node::TlsConfig;

use crate::client::TlsOptions;

pub const DENIED_KEYS_FILE: &str = "denied-keys.pem";

/// No instance has this name, since a group's name has no dot.
pub const TLS_DIRECTORY: &str = "tls.d";

pub const TLS_KEY_FILE: &str = "host.key";

/// Returns the `[api.tls]` table of an instance.
pub fn create_tls_settings(mode: TlsMode) -> Option<TlsConfig> {
    let get_path = |name: &str| Path::new("..").join(TLS_DIRECTORY).join(name);
    let get_authority = |name: &str| (mode == TlsMode::Mutual).then(|| get_path(name));
    (mode != TlsMode::Manual).then(|| TlsConfig {
        certificate_file: get_path("server.pem"),
        key_file: get_path(TLS_KEY_FILE),
        client_ca_file: get_authority("write-ca.pem"),
        read_client_ca_file: get_authority("read-ca.pem"),
        monitor_client_ca_file: get_authority("monitor-ca.pem"),
        denied_client_keys_file: get_authority(DENIED_KEYS_FILE),
    })
}

/// Returns the options with which a host's commands connect, if its TLS files are in `directory`.
pub fn create_tls_options(mode: TlsMode, directory: &Path) -> TlsOptions {
    let get_identity_path = |name: &str| (mode == TlsMode::Mutual).then(|| directory.join(name));
    TlsOptions {
        tls_ca_file: (mode != TlsMode::Manual).then(|| directory.join("server-ca.pem")),
        tls_certificate_file: get_identity_path("client.pem"),
        tls_key_file: get_identity_path(TLS_KEY_FILE),
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TlsMode {
    /// The fleet's authorities issue server and client certificates.
    Mutual,
    /// The fleet's authority issues server certificates, and clients need none.
    Server,
    /// `settings.api` decides.
    Manual,
}
