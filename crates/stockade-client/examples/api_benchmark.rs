//! Times the request-reply calls and a subscriber's replay against a running group that has some history. With
//! `--submissions`, it times submissions instead, and needs no history.
//!
//! `cargo run --release -p stockade-client --example api_benchmark -- GROUP_FILE [--submissions]`

use std::{
    error::Error,
    time::{Duration, Instant},
};

use base64::{Engine, engine::general_purpose::STANDARD};
use stockade_client::{
    Client, ClientConfig, SubmitOptions,
    proto::{self, stockade_client::StockadeClient},
};
use stockade_types::{GroupFile, MAX_PAYLOAD_BYTES};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    task::LocalSet,
};
use tonic::transport::{Channel, Endpoint};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const DURATION: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Sends one HTTP/1.1 request on a persistent connection, and fails unless the status is 200.
async fn call_json(
    connection: &mut Option<BufReader<TcpStream>>,
    address: &str,
    request: &str,
) -> Result<()> {
    if connection.is_none() {
        *connection = Some(BufReader::new(TcpStream::connect(address).await?));
    }
    let stream = connection.as_mut().expect("it was just opened");
    stream.write_all(request.as_bytes()).await?;
    let mut head = String::new();
    while stream.read_line(&mut head).await? > 2 {}
    let length =
        head.lines().find_map(|line| line.strip_prefix("content-length: ")).ok_or("no content-length")?;
    let mut body = vec![0; length.parse()?];
    stream.read_exact(&mut body).await?;
    if head.starts_with("HTTP/1.1 200") { Ok(()) } else { Err(String::from_utf8(body)?.into()) }
}

/// Repeats `call` from `caller_count` closed-loop callers, each with a connection slot of its own. A failed call
/// is counted, and its caller pauses for `RETRY_DELAY`.
async fn time_calls(
    name: &str,
    caller_count: usize,
    call: impl AsyncFn(&mut Option<BufReader<TcpStream>>) -> Result<()> + Clone + 'static,
) -> Result<()> {
    let (callers, started_at) = (LocalSet::new(), Instant::now());
    let spawn_caller = |_| {
        let call = call.clone();
        callers.spawn_local(async move {
            let (mut connection, mut results) = (None, Vec::new());
            while started_at.elapsed() < DURATION {
                let called_at = Instant::now();
                let result = call(&mut connection).await.map(|()| called_at.elapsed());
                if result.is_err() {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                results.push(result);
            }
            results
        })
    };
    let (mut latencies, mut errors) = (Vec::new(), Vec::new());
    for caller in (0..caller_count).map(spawn_caller).collect::<Vec<_>>() {
        for result in callers.run_until(caller).await? {
            result.map_or_else(|error| errors.push(error), |latency| latencies.push(latency));
        }
    }
    if let Some(error) = errors.first() {
        println!("{name}: {} calls failed, the first with {}", errors.len(), error.to_string().trim());
    }
    if latencies.is_empty() {
        return Err(format!("{name}: no call succeeded").into());
    }
    latencies.sort_unstable();
    let rate = latencies.len() as f64 / started_at.elapsed().as_secs_f64();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("{name:<44} {caller_count:>4} callers {rate:>9.0}/s  p50 {p50:>9.2?}  p99 {p99:>9.2?}");
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let group_file = std::env::args().nth(1).ok_or("usage: api_benchmark GROUP_FILE [--submissions]")?;
    let epochs = GroupFile::read_from(group_file.as_ref())?.epochs;
    let member = epochs.get_newest().epoch.members[0].clone();
    let address: &'static str = member.api_address.leak();
    let client: &'static Client = Box::leak(Box::new(Client::new(epochs, ClientConfig::default())));
    let stub = StockadeClient::new(Endpoint::from_shared(format!("http://{address}"))?.connect().await?);
    if std::env::args().nth(2).is_some_and(|argument| argument == "--submissions") {
        return time_submissions(client, &stub, address).await;
    }
    let message_count = stub.clone().get_status(proto::StatusRequest {}).await?.into_inner().message_count;
    if message_count < 10_000 {
        return Err(format!("message_count {message_count} is below 10000; run `stockade load` first").into());
    }

    let (mut subscription, started_at) =
        (client.subscribe(0).with_preferred_replica(member.replica), Instant::now());
    let mut ids = Vec::new();
    while subscription.get_next_index() < message_count {
        ids.extend(subscription.receive_messages().await?.iter().map(|entry| entry.message.get_id()));
    }
    let rate = ids.len() as f64 / started_at.elapsed().as_secs_f64();
    println!("verified replay of {} messages: {rate:.0}/s", ids.len());
    drop(subscription);

    let ids: &'static [_] = ids.leak();
    let choose_id = move || ids[rand::random_range(0..ids.len())];
    let choose_index = move || rand::random_range(0..message_count - 1000);
    let get_json = async move |connection: &mut _, path: String| {
        call_json(connection, address, &format!("GET {path} HTTP/1.1\r\n\r\n")).await
    };
    for caller_count in [1, 16] {
        let lookup = async move |slot: &mut _| get_json(slot, format!("/v1/messages/{}", choose_id())).await;
        time_calls("JSON lookup", caller_count, lookup).await?;
        for limit in [1, 1000] {
            let path = move || format!("/v1/messages?from_index={}&limit={limit}", choose_index());
            let read = async move |slot: &mut _| get_json(slot, path()).await;
            time_calls(&format!("JSON read of {limit}"), caller_count, read).await?;
            let read =
                async move |_: &mut _| Ok(client.read_messages(choose_index(), limit).await.map(drop)?);
            time_calls(&format!("verified gRPC read of {limit}"), caller_count, read).await?;
        }
    }
    Ok(())
}

/// JSON and unary calls go to the replica at `address`. The library chooses its entry replicas.
async fn time_submissions(
    client: &'static Client,
    stub: &StockadeClient<Channel>,
    address: &'static str,
) -> Result<()> {
    let sizes = [(1, 400), (3_000, 400), (40_000, 40), (300_000, 8), (MAX_PAYLOAD_BYTES, 4)];
    for (payload_bytes, caller_count) in
        sizes.into_iter().flat_map(|(bytes, count)| [(bytes, 1), (bytes, count)])
    {
        let payload: &'static [u8] = vec![7; payload_bytes].leak();
        let body = format!(r#"{{"payload":"{}"}}"#, STANDARD.encode(payload));
        let request: &'static str =
            format!("POST /v1/messages HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len()).leak();
        let submit = async move |slot: &mut _| call_json(slot, address, request).await;
        time_calls(&format!("JSON submit of {payload_bytes} B"), caller_count, submit).await?;
        let (stub, submission) =
            (stub.clone(), proto::Submission { payload: payload.into(), ..Default::default() });
        let submit = async move |_: &mut _| Ok(stub.clone().submit(submission.clone()).await.map(drop)?);
        time_calls(&format!("unary submit of {payload_bytes} B"), caller_count, submit).await?;
        let options = SubmitOptions::default();
        let submit = async move |_: &mut _| {
            Ok(client.submit_message(client.create_message(payload)?, options).await.map(drop)?)
        };
        time_calls(&format!("verified streaming submit of {payload_bytes} B"), caller_count, submit).await?;
    }
    Ok(())
}
