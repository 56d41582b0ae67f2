//! Options and the runtime of the commands that call a group's API.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use stockade_client::{Client, ClientConfig, ClientTlsConfig, TlsCertificate, TlsIdentity};
use stockade_types::ReplicaId;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::options::{GroupOption, read_input};

const MAX_PEM_BYTES: usize = 4 << 20;
/// A client's work is mostly on one task, so more threads only add wake-ups.
const WORKER_THREAD_COUNT: usize = 4;

#[derive(clap::Args)]
#[command(next_help_heading = "TLS")]
pub struct TlsOptions {
    /// Connect with TLS, and trust the certificate authorities in this PEM file
    #[arg(long, value_name = "FILE")]
    tls_ca_file: Option<PathBuf>,
    /// PEM certificate with which this client authenticates
    #[arg(long, value_name = "FILE", requires_all = ["tls_ca_file", "tls_key_file"])]
    tls_certificate_file: Option<PathBuf>,
    /// PEM private key of --tls-certificate-file
    #[arg(long, value_name = "FILE", requires = "tls_certificate_file")]
    tls_key_file: Option<PathBuf>,
}

impl TlsOptions {
    pub fn to_client_config(&self) -> anyhow::Result<ClientConfig> {
        let Some(ca_path) = &self.tls_ca_file else { return Ok(ClientConfig::default()) };
        let read_pem = |path: &PathBuf| read_input(path, MAX_PEM_BYTES);
        let mut tls = ClientTlsConfig::new().ca_certificate(TlsCertificate::from_pem(read_pem(ca_path)?));
        if let (Some(certificate_path), Some(key_path)) = (&self.tls_certificate_file, &self.tls_key_file) {
            tls = tls.identity(TlsIdentity::from_pem(read_pem(certificate_path)?, read_pem(key_path)?));
        }
        Ok(ClientConfig { tls: Some(tls), ..ClientConfig::default() })
    }
}

/// Put it last in a command's arguments: the help heading of its TLS options applies to those that follow.
#[derive(clap::Args)]
pub struct ClientOptions {
    #[command(flatten)]
    pub group: GroupOption,
    #[command(flatten)]
    tls: TlsOptions,
}

impl ClientOptions {
    /// Call it inside [`block_on`].
    pub fn create_client(&self, adjust_config: impl FnOnce(&mut ClientConfig)) -> anyhow::Result<Client> {
        let mut config = self.tls.to_client_config()?;
        adjust_config(&mut config);
        Ok(Client::new(self.group.read_epochs()?, config))
    }
}

pub fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).enable_all().build();
    runtime.context("cannot start the client's threads")?.block_on(command)
}

/// Checks the value of `--replica`.
pub fn check_member(client: &Client, replica: Option<ReplicaId>) -> anyhow::Result<()> {
    let epochs = client.get_epochs();
    let membership = epochs.get_newest();
    let Some(replica) = replica else { return Ok(()) };
    ensure!(
        membership.members.contains(replica),
        "--replica {replica} is not a member of epoch {}",
        membership.epoch.number
    );
    Ok(())
}

/// Parses a positive number of seconds, up to a year.
pub fn parse_seconds(text: &str) -> anyhow::Result<Duration> {
    let seconds: f64 = text.parse()?;
    ensure!((0.001..=31_536_000.0).contains(&seconds), "expected 0.001 to 31536000 seconds");
    Ok(Duration::from_secs_f64(seconds))
}

/// Receives SIGINT, SIGTERM and SIGHUP, which no longer end the process once it exists.
pub struct StopSignals([Signal; 3]);

impl StopSignals {
    pub fn install() -> anyhow::Result<Self> {
        Ok(Self([
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
            signal(SignalKind::hangup())?,
        ]))
    }

    pub async fn wait_for_signal(&mut self) {
        let [interrupt, terminate, hangup] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    }
}
