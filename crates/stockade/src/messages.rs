//! `submit` and `subscribe`.

use std::{
    io::{self, BufWriter, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::Context;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;
use stockade_client::{ClientError, LogMessage, ProvenResult, SubmitOptions};
use stockade_types::{MAX_PAYLOAD_BYTES, MAX_RESULT_BYTES, Message, ReplicaId, encode};

use crate::{
    client::{ClientOptions, check_member, parse_api_url, parse_seconds},
    options::{parse_replica_id, read_input},
    output::{OutputFormat, format_preview, print_progress},
};

const OUTAGE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Save one message and verify its receipt
#[derive(clap::Args)]
#[command(after_help = "Example:
  stockade submit --group group.toml hello --json > receipt.json
  stockade verify --group group.toml receipt.json")]
pub struct SubmitArguments {
    /// The payload, as text
    #[arg(required_unless_present = "payload_file")]
    payload: Option<String>,
    /// Read the payload from a file; - for standard input
    #[arg(long, value_name = "FILE", conflicts_with = "payload")]
    payload_file: Option<PathBuf>,
    /// Up to 32 bytes; the same payload, nonce and expiry are saved at most once [default: random]
    #[arg(long, value_name = "BASE64", requires = "expires_at_ms")]
    nonce: Option<String>,
    /// Unix time after which the message is no longer saved [default: in 30 s, or half of max_lifetime_ms if less]
    #[arg(long, value_name = "MS")]
    expires_at_ms: Option<u64>,
    /// The entry replica to try first [default: random]
    #[arg(long, value_name = "ID", value_parser = parse_replica_id)]
    replica: Option<ReplicaId>,
    /// How long to wait for a receipt
    #[arg(long, value_name = "S", default_value = "40", value_parser = parse_seconds)]
    timeout_s: Duration,
    /// Also wait for what the group's service answers, and verify its proof
    #[arg(long)]
    wait_for_result: bool,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    client: ClientOptions,
}

const EPOCH_REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn run_submit(arguments: SubmitArguments) -> anyhow::Result<()> {
    let payload = match &arguments.payload_file {
        Some(path) => read_input(path, MAX_PAYLOAD_BYTES).context("--payload-file")?,
        None => arguments.payload.unwrap_or_default().into_bytes(),
    };
    let client = arguments.client.create_client(|config| config.submit_timeout = arguments.timeout_s)?;
    check_member(&client, arguments.replica)?;
    let nonce = match &arguments.nonce {
        Some(text) => {
            BASE64_STANDARD.decode(text).with_context(|| format!("--nonce {text} is not base64"))?
        }
        None => stockade_node::generate_seed()[..16].to_vec(),
    };
    if arguments.expires_at_ms.is_none() {
        // The file's `max_lifetime_ms` may be outdated. The submission reports an unreachable group.
        let _ = tokio::time::timeout(
            EPOCH_REFRESH_TIMEOUT.min(arguments.timeout_s / 20),
            client.refresh_epochs(),
        )
        .await;
    }
    let options = SubmitOptions { entry: arguments.replica, ..SubmitOptions::default() };
    let started_at = std::time::Instant::now();
    let (expires_at_ms, result) = loop {
        let expires_at_ms = arguments.expires_at_ms.unwrap_or_else(|| client.choose_expiry_ms());
        let message = Message::new(client.get_group_id(), &nonce, expires_at_ms, &payload)?;
        let result = client.submit_message(message, options).await;
        // The expired message is never saved, and the client's next expiry is later.
        let is_block_time_ahead = matches!(result, Err(ClientError::Expired { .. }))
            && std::time::UNIX_EPOCH.elapsed()?.as_millis() < expires_at_ms.into();
        if !is_block_time_ahead
            || arguments.expires_at_ms.is_some()
            || started_at.elapsed() >= arguments.timeout_s
        {
            break (expires_at_ms, result);
        }
    };
    let nonce = BASE64_STANDARD.encode(nonce);
    let saved = result.map_err(|error| match error {
        ClientError::Busy { .. } | ClientError::OutcomeUnknown { .. } | ClientError::Unavailable(_) => {
            anyhow::anyhow!(
                "{error}\nTo retry without a duplicate, add --nonce={nonce} --expires-at-ms {expires_at_ms}"
            )
        }
        error => error.into(),
    })?;
    let (message_id, index, height) = (saved.message_id, saved.index, saved.height);
    let mut result = json!({
        "message_id": message_id, "index": index, "height": height, "nonce": nonce, "expires_at_ms": expires_at_ms,
        "receipt": BASE64_STANDARD.encode(encode(&saved.to_receipt())),
    });
    let mut text =
        format!("Saved message {message_id} with index {index} at height {height}; the receipt is verified");
    if arguments.wait_for_result {
        let retry = format!(
            "the message is saved with index {index}; to ask again, add --nonce={nonce} --expires-at-ms {expires_at_ms}"
        );
        let proven = client
            .wait_for_saved_result(&saved)
            .await
            .with_context(|| format!("--wait-for-result: {retry}"))?;

        result["result"] = BASE64_STANDARD.encode(&proven.result).into();
        result["result_proof"] = BASE64_STANDARD.encode(encode(&proven.proof)).into();
        text += &format!("\nThe proven result is {}", format_preview(&proven.result));
    }
    arguments.format.print_result(&result, text)
}

/// Print the group's verified log in order, one message per line, and wait for more
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade subscribe --group group.toml --from-index 0 --count 100 --json")]
pub struct SubscribeArguments {
    /// Index of the first message
    #[arg(long, value_name = "I", default_value_t = 0)]
    from_index: u64,
    /// Exit after this many messages
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// The replica to read from first; another takes over if it fails [default: random]
    #[arg(long, value_name = "ID", value_parser = parse_replica_id)]
    replica: Option<ReplicaId>,
    /// A follower to read from instead of the members, which take over while all followers fail; repeatable
    #[arg(long, value_name = "URL", conflicts_with = "replica")]
    follower: Vec<String>,
    /// Also read from replicas that have no quorum. A recovery from backups may have abandoned their newest messages
    #[arg(long)]
    allow_stale: bool,
    /// Also print what the service answered to each message; with --json, also its proof
    #[arg(long)]
    results: bool,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run_subscribe(arguments: SubscribeArguments) -> anyhow::Result<()> {
    let parse_follower =
        |url: &String| parse_api_url("--follower", url, arguments.client.tls.tls_ca_file.is_some());
    let followers = arguments.follower.iter().map(parse_follower).collect::<Result<_, _>>()?;
    let client = (arguments.client).create_client(|config| {
        (config.allow_stale, config.followers) = (arguments.allow_stale, followers)
    })?;
    check_member(&client, arguments.replica)?;
    let mut subscription = client.subscribe(arguments.from_index);
    if let Some(replica) = arguments.replica {
        subscription = subscription.with_preferred_replica(replica);
    }
    if arguments.results {
        subscription = subscription.with_results();
    }
    let mut remaining_count = arguments.count.unwrap_or(u64::MAX);
    let mut has_reported_outage = false;
    while remaining_count > 0 {
        let result = tokio::time::timeout(OUTAGE_POLL_INTERVAL, subscription.receive_messages()).await;
        // An error ends the command, so it is no outage to retry.
        let messages = result.ok().transpose()?;
        let outage = subscription.get_outage();
        match (outage, has_reported_outage) {
            (Some(error), false) => {
                print_progress(format_args!("note: no replica serves the log; retrying: {error}"))
            }
            (None, true) => print_progress("note: a replica serves the log again"),
            _ => {}
        }
        has_reported_outage = outage.is_some();
        let Some(mut messages) = messages else { continue };
        messages.truncate(remaining_count.try_into().unwrap_or(usize::MAX));
        remaining_count -= messages.len() as u64;
        match print_messages(&messages, arguments.results, arguments.format) {
            // The reader, such as `head`, has what it needs.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => break,
            result => result.context("cannot write to standard output")?,
        }
    }
    Ok(())
}

fn print_messages(messages: &[LogMessage], has_results: bool, format: OutputFormat) -> io::Result<()> {
    let mut output = BufWriter::with_capacity(1 << 16, io::stdout().lock());
    for LogMessage { index, height, timestamp_ms, message, result } in messages {
        let (message_id, payload) = (message.get_id(), message.get_payload());
        let result_error =
            (has_results && result.is_none()).then(|| format!("the result exceeds {MAX_RESULT_BYTES} bytes"));
        if format.json {
            // Numbers, hex and base64 need no escaping.
            let payload = BASE64_STANDARD.encode(payload);
            write!(output, r#"{{"index":{index},"height":{height},"timestamp_ms":{timestamp_ms},"#)?;
            write!(output, r#""message_id":"{message_id}","payload":"{payload}""#)?;
            if let Some(ProvenResult { result, proof }) = result {
                let [nonce, result, proof] =
                    [message.get_nonce(), result, &encode(proof)].map(|bytes| BASE64_STANDARD.encode(bytes));
                write!(output, r#","nonce":"{nonce}","expires_at_ms":{},"#, message.get_expiry_ms())?;
                write!(output, r#""result":"{result}","result_proof":"{proof}""#)?;
            }
            if let Some(message) = result_error {
                write!(output, r#","result_error":{{"code":"too_large","message":"{message}"}}"#)?;
            }
            writeln!(output, "}}")?;
        } else {
            let result = result.as_ref().map(|proven| format!("  result {}", format_preview(&proven.result)));
            let result = result.or(result_error.map(|message| format!("  {message}")));
            let (size_bytes, preview) = (payload.len(), format_preview(&payload));
            writeln!(
                output,
                "index {index}  height {height}  {size_bytes} bytes  {preview}{}",
                result.unwrap_or_default()
            )?;
        }
    }
    output.flush()
}
