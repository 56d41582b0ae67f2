//! The fields that the documents of receipts and of results share.

use anyhow::{Context, bail};
use base64::{Engine, prelude::BASE64_STANDARD};
use serde::Deserialize;
use serde_json::Value;
use stockade_types::{DeliverySummary, Digest, EpochChain, Inclusion, Message, ReplicaId};

use super::confirmation::Claim;
use crate::output::format_ids;

pub(super) const UNKNOWN_EPOCH_HINT: &str = "run `stockade group update` or pass --epochs";

/// A document whose signatures are valid.
#[derive(Debug)]
pub(super) struct VerifiedDocument {
    pub result: Value,
    pub text: String,
    pub claim: Claim,
}

/// The fields of a reply that its receipt or its result_proof proves.
#[derive(Deserialize)]
pub(super) struct MessageDocument {
    pub receipt: Option<String>,
    pub result: Option<String>,
    pub result_proof: Option<String>,
    message_id: Option<Digest>,
    index: Option<u64>,
    height: Option<u64>,
    pub epoch: Option<u64>,
    timestamp_ms: Option<u64>,
    pub signature_count: Option<usize>,
    nonce: Option<String>,
    expires_at_ms: Option<u64>,
    payload: Option<String>,
}

pub(super) fn decode_field(name: &str, text: &str) -> anyhow::Result<Vec<u8>> {
    BASE64_STANDARD.decode(text).with_context(|| format!("{name} is not base64"))
}

/// Returns why valid signatures do not prove a document, or nothing unless it `needs_confirmation`.
pub(super) fn describe_weak_signatures(
    needs_confirmation: bool,
    retired_signers: &[ReplicaId],
    epochs: &EpochChain,
) -> String {
    match retired_signers {
        _ if !needs_confirmation => String::new(),
        [] => format!(
            "\nIts epoch is smaller: the group has grown since, and now tolerates {} hostile members, who could have made it; \
             --confirm excludes that.",
            epochs.get_newest().thresholds.max_faulty
        ),
        _ => format!(
            "\nIt rests on the retired keys of replicas {}. Whoever has obtained them since could have made it; --confirm excludes that.",
            format_ids(retired_signers)
        ),
    }
}

pub(super) fn check_field<T: PartialEq + std::fmt::Display>(
    name: &str,
    stated: Option<T>,
    proven: T,
    proof_name: &str,
) -> anyhow::Result<()> {
    match stated {
        Some(stated) if stated != proven => bail!("{name} is {stated}, but the {proof_name} proves {proven}"),
        _ => Ok(()),
    }
}

impl MessageDocument {
    /// Compares the fields about the message with what `proof_name` has proved. Returns whether a payload was checked.
    pub fn check_message(
        &self,
        epochs: &EpochChain,
        expected_payload: Option<Vec<u8>>,
        (inclusion, summary): (&Inclusion, &DeliverySummary),
        proof_name: &str,
    ) -> anyhow::Result<bool> {
        check_field("message_id", self.message_id, inclusion.message_id, proof_name)?;
        check_field("index", self.index, inclusion.index, proof_name)?;
        check_field("height", self.height, summary.height, proof_name)?;
        check_field("timestamp_ms", self.timestamp_ms, summary.timestamp_ms, proof_name)?;
        let stated_payload = self.payload.as_ref().map(|text| decode_field("payload", text)).transpose()?;
        let payloads: Vec<_> = expected_payload.into_iter().chain(stated_payload).collect();
        for payload in &payloads {
            let (Some(nonce), Some(expires_at_ms)) = (&self.nonce, self.expires_at_ms) else {
                bail!("checking the payload needs the fields nonce and expires_at_ms");
            };
            let message =
                Message::new(epochs.get_group_id(), &decode_field("nonce", nonce)?, expires_at_ms, payload)?;
            check_field(
                "the id of nonce, expires_at_ms and payload",
                Some(message.get_id()),
                inclusion.message_id,
                proof_name,
            )?;
        }
        Ok(!payloads.is_empty())
    }
}
