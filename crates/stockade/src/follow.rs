//! `follow`: one follower in the foreground.

use std::{net::SocketAddr, path::PathBuf, process::ExitCode};

use anyhow::ensure;
use stockade_node::{FollowerConfig, FollowerSettings, UpstreamTlsConfig, run_follower};

use crate::{
    client::{ClientOptions, TlsOptions, parse_api_url},
    run::ProcessOptions,
};

/// Keep a verified copy of a group's log and serve reads from it, without a key, until SIGTERM or SIGINT
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  stockade follow --group local/group.toml --data-directory follower --listen 127.0.0.1:7200"
)]
pub struct FollowArguments {
    /// Where the copy is stored; it is created if it is missing
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    /// The IP address and port of the read API
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// A follower or member to copy from, such as http://10.0.0.1:7200; repeat it in order of preference [default: any member, also while all upstreams fail]
    #[arg(long, value_name = "URL")]
    upstream: Vec<String>,
    /// TOML with max_disk_bytes, api_thread_count, [api], [service] and [snapshots], as in a replica's configuration
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    process: ProcessOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub fn run_follow(arguments: FollowArguments) -> anyhow::Result<ExitCode> {
    let TlsOptions { tls_ca_file, tls_certificate_file, tls_key_file } = arguments.client.tls;
    ensure!(
        tls_certificate_file.is_some() == tls_key_file.is_some(),
        "--tls-certificate-file and --tls-key-file must be set together"
    );
    let identity_files = tls_certificate_file.zip(tls_key_file);
    ensure!(identity_files.is_none() || tls_ca_file.is_some(), "--tls-certificate-file needs --tls-ca-file");
    let upstream_tls = tls_ca_file.map(|ca_file| UpstreamTlsConfig { ca_file, identity_files });
    let parse_upstream = |url: &String| parse_api_url("--upstream", url, upstream_tls.is_some());
    let config = FollowerConfig {
        group_file: arguments.client.group.group,
        data_directory: arguments.data_directory,
        api_listen_address: arguments.listen,
        upstreams: arguments.upstream.iter().map(parse_upstream).collect::<Result<_, _>>()?,
        upstream_tls,
        settings: arguments
            .config
            .as_deref()
            .map(FollowerSettings::read_from)
            .transpose()?
            .unwrap_or_default(),
    };
    arguments.process.run_process(None, || run_follower(&config, None))
}
