//! Writes one record for each message of the load.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufWriter, Write},
    sync::{Arc, mpsc},
    thread::JoinHandle,
};

use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use serde_json::{Value, json};
use stockade_client::{ClientError, ErrorCode, SubmitOutcome};
use stockade_types::{BlockProof, Digest, ReplicaId, encode};

pub(super) const BUFFER_BYTES: usize = 256 << 10;

pub(super) struct MessageRecord {
    pub entry: ReplicaId,
    pub scheduled_s: f64,
    pub completed_s: f64,
    pub failover_delay_s: f64,
    pub outcome: SubmitOutcome,
}

/// Writes on its own thread, because outcomes are reported on the client's task, whose delay would count as latency.
pub(super) struct MessageLog {
    sender: mpsc::Sender<MessageRecord>,
    thread: JoinHandle<io::Result<()>>,
}

impl MessageLog {
    pub fn start_thread(mut writer: MessageWriter) -> Self {
        let (sender, records) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            records.into_iter().try_for_each(|record| writer.write_message(record))?;
            writer.messages.flush()?;
            writer.proofs.flush()
        });
        Self { sender, thread }
    }

    /// A failed write ends the thread, and [`Self::wait_until_written`] returns its error.
    pub fn append_record(&self, record: MessageRecord) {
        _ = self.sender.send(record);
    }

    pub fn wait_until_written(self) -> io::Result<()> {
        drop(self.sender);
        self.thread.join().expect("writing a record does not panic")
    }
}

pub(super) struct MessageWriter {
    pub messages: BufWriter<File>,
    pub proofs: BufWriter<File>,
    pub proof_keys: HashMap<Digest, usize>,
    /// Consecutive messages mostly share a proof, which then is not encoded again.
    pub last_proof: Option<(Arc<BlockProof>, usize)>,
}

pub(super) fn write_line(writer: &mut impl Write, value: &Value) -> io::Result<()> {
    serde_json::to_writer(&mut *writer, value)?;
    writer.write_all(b"\n")
}

impl MessageWriter {
    fn store_proof(&mut self, proof: Arc<BlockProof>) -> io::Result<usize> {
        if let Some((_, key)) = self.last_proof.as_ref().filter(|(last, _)| Arc::ptr_eq(last, &proof)) {
            return Ok(*key);
        }
        let (bytes, new_key) = (encode(&proof), self.proof_keys.len());
        let key = *self
            .proof_keys
            .entry(Digest::of_parts("stockade/testbed-proof", [&bytes[..]]))
            .or_insert(new_key);
        if key == new_key {
            write_line(&mut self.proofs, &json!({"proof": key, "bytes": BASE64.encode(bytes)}))?;
        }
        self.last_proof = Some((proof, key));
        Ok(key)
    }

    fn write_message(&mut self, record: MessageRecord) -> io::Result<()> {
        let MessageRecord { entry, scheduled_s, completed_s, failover_delay_s, outcome } = record;
        let refusals = outcome.refusals.iter().map(|&(replica, code)| {
            (replica, if code == ErrorCode::Unspecified { "connection_failed" } else { code.get_name() })
        });
        let replies = refusals.chain(outcome.result.iter().map(|saved| (saved.replica, "saved")));
        let (code, receipt) = match &outcome.result {
            Ok(saved) => {
                let receipt = saved.to_receipt();
                (
                    "saved",
                    json!({"index": saved.index, "path": receipt.inclusion.path, "proof": self.store_proof(receipt.proof)?}),
                )
            }
            Err(ClientError::Busy { .. }) => ("busy", Value::Null),
            Err(ClientError::Expired { .. }) => ("expired", Value::Null),
            Err(ClientError::Invalid(_)) => ("invalid", Value::Null),
            Err(ClientError::TooLarge(_)) => ("too_large", Value::Null),
            Err(ClientError::Unavailable(_)) => ("unavailable", Value::Null),
            Err(_) => ("outcome_unknown", Value::Null),
        };
        let message = &outcome.message;
        let line = json!({
            "message_id": message.get_id(),
            "nonce": BASE64.encode(message.get_nonce()),
            "expires_at_ms": message.get_expiry_ms(),
            "payload": BASE64.encode(message.get_payload()),
            "entry": entry,
            "scheduled_s": scheduled_s,
            "completed_s": completed_s,
            "failover_delay_s": failover_delay_s,
            "outcome": code,
            "replies": replies.map(|(replica, code)| json!({"replica": replica, "code": code})).collect::<Vec<_>>(),
            "receipt": receipt,
        });
        write_line(&mut self.messages, &line)
    }
}
