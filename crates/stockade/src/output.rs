//! Writes results as text or JSON. Unlike `println!`, a closed pipe is an error and not a panic.

use std::{
    fmt::Display,
    io::{self, Write},
};
use stockade_types::ReplicaId;

use anyhow::Context;
use serde::Serialize;

/// It bounds what a hostile member can add to a report, and fits the advice for a diverged service.
const MAX_TEXT_CHARACTERS: usize = 400;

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

pub fn format_table(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let rows: Vec<_> = [header.iter().map(ToString::to_string).collect()].into_iter().chain(rows).collect();
    let get_width =
        |column| rows.iter().filter_map(|row| row.get(column)).map(String::len).max().unwrap_or(0);
    let widths: Vec<_> = (0..header.len()).map(get_width).collect();
    let format_row = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}"));
        cells.collect::<Vec<_>>().join("  ").trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

pub fn format_replicas(replicas: &[ReplicaId]) -> String {
    replicas.iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
}

pub fn escape_text(text: &str) -> String {
    let escape_character = |character: char| match character {
        ' '..='~' => character.to_string(),
        _ => character.escape_default().to_string(),
    };
    text.chars().take(MAX_TEXT_CHARACTERS).map(escape_character).collect()
}

pub fn format_ids(replicas: &[ReplicaId]) -> String {
    match replicas {
        [] => "none".into(),
        _ => replicas.iter().map(ToString::to_string).collect::<Vec<_>>().join(", "),
    }
}

/// Quotes the start of a payload or a result.
pub fn format_preview(bytes: &[u8]) -> String {
    const PREVIEW_BYTES: usize = 80;
    let preview = String::from_utf8_lossy(&bytes[..bytes.len().min(PREVIEW_BYTES)]);
    format!("{preview:?}{}", if bytes.len() > PREVIEW_BYTES { "..." } else { "" })
}
