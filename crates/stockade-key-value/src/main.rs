//! Runs one replica of the key-value store, and answers queries from standard input.

use std::{io, path::PathBuf, sync::Arc};

use clap::Parser;
use stockade_key_value::KeyValueStore;
use stockade_node::{NodeConfig, ServiceHandle, run_service};
use tracing_subscriber::{
    filter::{LevelFilter, Targets},
    prelude::*,
};

/// Run one replica of a replicated key-value store until standard input is closed
///
/// Each line of standard input is a query: `get KEY` or `count`. To write, submit `set KEY VALUE` or `delete KEY`
/// to the group.
#[derive(Parser)]
#[command(after_help = "Example:\n  stockade-key-value --config local/replica-0/config.toml")]
struct Arguments {
    /// The replica's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

fn answer_query(store: &KeyValueStore, line: &str) -> String {
    match line.split_whitespace().collect::<Vec<_>>()[..] {
        ["get", key] => store.get_value(key).map_or("absent".into(), |value| format!("{value:?}")),
        ["count"] => store.count_keys().to_string(),
        _ => format!("query {line:?} is neither `get KEY` nor `count`"),
    }
}

fn main() -> anyhow::Result<()> {
    let config = NodeConfig::read_from(&Arguments::parse().config)?;
    // A client can make the HTTP library warn once per connection.
    let targets = Targets::new().with_target("stockade", LevelFilter::INFO);
    tracing_subscriber::fmt().with_writer(io::stderr).with_target(false).finish().with(targets).init();
    let (store, handle) = (Arc::new(KeyValueStore::default()), ServiceHandle::default());
    std::thread::spawn({
        let (store, handle) = (store.clone(), handle.clone());
        move || {
            io::stdin()
                .lines()
                .map_while(Result::ok)
                .for_each(|line| println!("{}", answer_query(&store, &line)));
            handle.stop_node();
        }
    });
    Ok(run_service(&config, store, &handle)?)
}
