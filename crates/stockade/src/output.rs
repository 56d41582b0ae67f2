//! Writes results as text or JSON. Unlike `println!`, a closed pipe is an error and not a panic.

use std::{
    fmt::Display,
    io::{self, Write},
};

use anyhow::Context;
use serde::Serialize;

#[derive(Clone, Copy, clap::Args)]
pub struct OutputFormat {
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
}

impl OutputFormat {
    /// Prints `value` as one line of JSON with `--json`, and `text` otherwise.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        if self.json { print_line(serde_json::to_string(value)?) } else { print_line(text) }
    }
}

pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    writeln!(io::stdout(), "{text}").context("cannot write to standard output")
}

pub fn format_error(error: &anyhow::Error) -> String {
    format!("error: {error:#}")
}

/// Writes a line to standard error. A failure is ignored, since it has nowhere to be reported.
pub fn print_progress(text: impl Display) {
    writeln!(io::stderr(), "{text}").ok();
}
