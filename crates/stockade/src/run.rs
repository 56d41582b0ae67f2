//! `run`: one replica in the foreground.

use std::{fs::File, io, path::PathBuf, process::ExitCode};

use anyhow::Context;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use stockade_node::{NodeConfig, NodeError, run_node};

use crate::{logging::LogQueue, output::format_error};

/// Run one replica until SIGTERM, which first drains it for up to 3 s, or SIGINT
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade run --config local/replica-0/config.toml")]
pub struct RunArguments {
    /// The replica's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Append the time of each step of each block to this file as JSON lines, about 1 GB a day; for finding delays
    #[arg(long, value_name = "FILE")]
    timeline: Option<PathBuf>,
    #[command(flatten)]
    process: ProcessOptions,
}

#[derive(clap::Args)]
pub struct ProcessOptions {
    /// Least severe level that is logged: error, warn, info, debug or trace
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: tracing::Level,
    /// Write each log line to standard error as a JSON object
    #[arg(long)]
    log_json: bool,
    /// Also stop when standard input is closed, so that this process does not outlive the one that started it
    #[arg(long)]
    stop_on_stdin_close: bool,
}

impl ProcessOptions {
    pub fn run_process(
        &self,
        timeline: Option<File>,
        run: impl FnOnce() -> Result<(), NodeError>,
    ) -> anyhow::Result<ExitCode> {
        let log = LogQueue::install(self.log_level, self.log_json, timeline)?;
        if self.stop_on_stdin_close {
            std::thread::spawn(|| {
                wait_for_stdin_close();
                kill(Pid::this(), Signal::SIGTERM)
            });
        }
        // The error passes through the queue too, so that a blocked standard error cannot prevent the exit.
        let result = run().map_err(|error| log.enqueue_line((format_error(&error.into()) + "\n").into()));
        log.wait_until_written();
        Ok(if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

pub fn run_replica(arguments: RunArguments) -> anyhow::Result<ExitCode> {
    let timeline = arguments.timeline.map(|path| {
        (File::options().create(true).append(true).open(&path))
            .with_context(|| format!("cannot open --timeline {}", path.display()))
    });
    let run = || run_node(&NodeConfig::read_from(&arguments.config)?, |replica, _| replica);
    arguments.process.run_process(timeline.transpose()?, run)
}

pub fn wait_for_stdin_close() {
    // A read error ends the input as well.
    io::copy(&mut io::stdin(), &mut io::sink()).ok();
}
