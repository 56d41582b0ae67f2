//! `follow`: one follower in the foreground.

use std::{net::SocketAddr, path::PathBuf, process::ExitCode};

use stockade_node::{FollowerConfig, FollowerSettings, run_follower};

use crate::{
    client::{ClientOptions, parse_api_url},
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
    let upstream_tls = arguments.client.tls.to_client_config()?.tls;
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
