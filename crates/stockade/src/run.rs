//! `run`: one replica in the foreground.

use std::{io, path::PathBuf};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use stockade_node::{NodeConfig, run_node};

/// Run one replica until SIGTERM, which first drains it for up to 3 s, or SIGINT
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade run --config local/replica-0/config.toml")]
pub struct RunArguments {
    /// The replica's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Least severe level that is logged: error, warn, info, debug or trace
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: tracing::Level,
    /// Write each log line to standard error as a JSON object
    #[arg(long)]
    log_json: bool,
    /// Also stop when standard input is closed, so that the replica does not outlive the process that started it
    #[arg(long)]
    stop_on_stdin_close: bool,
}

pub fn run_replica(arguments: RunArguments) -> anyhow::Result<()> {
    let subscriber = tracing_subscriber::fmt()
        .with_writer(io::stderr)
        .log_internal_errors(false)
        .with_max_level(arguments.log_level)
        .with_target(false);
    if arguments.log_json {
        subscriber.json().flatten_event(true).init()
    } else {
        subscriber.init()
    }
    if arguments.stop_on_stdin_close {
        std::thread::spawn(|| {
            wait_for_stdin_close();
            kill(Pid::this(), Signal::SIGTERM)
        });
    }
    Ok(run_node(&NodeConfig::read_from(&arguments.config)?, |replica, _| replica)?)
}

pub fn wait_for_stdin_close() {
    // A read error ends the input as well.
    io::copy(&mut io::stdin(), &mut io::sink()).ok();
}
