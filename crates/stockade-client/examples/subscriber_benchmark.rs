//! Opens subscriptions that discard their pages, each on its own connection, and prints what they received.
//! Run `stockade load` beside it to see what they cost the writers.
//!
//! `cargo run --release -p stockade-client --example subscriber_benchmark -- COUNT DURATION_S ADDRESS...`

use std::{error::Error, time::Duration};

use stockade_client::proto::{self, stockade_client::StockadeClient};
use tokio::{task::JoinSet, time::Instant};
use tonic::transport::Endpoint;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

/// As in the libraries.
const WINDOW_BYTES: u32 = 4 << 20;

/// Returns the number of messages that arrive before `deadline`, from the end of the log on.
async fn count_messages(address: String, deadline: Instant) -> Result<usize> {
    let endpoint = Endpoint::from_shared(format!("http://{address}"))?
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES);
    let mut stub = StockadeClient::new(endpoint.connect().await?);
    let from_index = stub.get_status(proto::StatusRequest {}).await?.into_inner().message_count;
    let mut pages =
        stub.subscribe(proto::ReadRequest { from_index, ..Default::default() }).await?.into_inner();
    let mut message_count = 0;
    while let Ok(page) = tokio::time::timeout_at(deadline, pages.message()).await {
        let page = page?.ok_or("the subscription has ended")?;
        message_count += page.sections.iter().map(|section| section.messages.len()).sum::<usize>();
    }
    Ok(message_count)
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [count, duration_s, addresses @ ..] = &arguments[..] else {
        return Err("expected the arguments COUNT DURATION_S ADDRESS...".into());
    };
    let (duration, mut subscribers) = (Duration::from_secs(duration_s.parse()?), JoinSet::new());
    let deadline = Instant::now() + duration;
    for address in addresses.iter().cycle().take(count.parse()?) {
        subscribers.spawn(count_messages(address.clone(), deadline));
        tokio::time::sleep(Duration::from_micros(100)).await;
    }
    let (counts, errors): (Vec<_>, Vec<_>) =
        subscribers.join_all().await.into_iter().partition(Result::is_ok);
    let total_count: usize = counts.iter().flatten().sum();
    let mean_count = total_count / counts.len().max(1);
    println!("{} subscribers got {mean_count} messages each, and {} failed", counts.len(), errors.len());
    errors.into_iter().next().transpose().map(drop)
}
