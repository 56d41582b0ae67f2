//! Verifies the `result` of a document against its `result_proof`.

use anyhow::{Context, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;
use stockade_types::{EpochChain, MAX_RESULT_BYTES, ReceiptError, ResultProof, ResultProofError};

use super::{
    MessageDocument, UNKNOWN_EPOCH_HINT, VerifiedDocument, check_field, confirmation::Claim, decode_field,
    describe_weak_signatures,
};
use crate::output::format_preview;

/// `receipt` is the same document's verified receipt, if it has one.
pub(super) fn verify_result(
    document: &MessageDocument,
    epochs: &EpochChain,
    expected_payload: Option<Vec<u8>>,
    receipt: Option<VerifiedDocument>,
) -> anyhow::Result<VerifiedDocument> {
    let result = decode_field(
        "result",
        document.result.as_ref().context("the document has a result_proof, but no result")?,
    )?;
    let encoding =
        document.result_proof.as_ref().context("the document has a result, but no result_proof")?;
    let proof: ResultProof =
        borsh::from_slice(&decode_field("result_proof", encoding)?).context("result_proof is malformed")?;
    ensure!(
        result.len() <= MAX_RESULT_BYTES,
        "result has {} bytes, but the limit is {MAX_RESULT_BYTES}",
        result.len()
    );
    match proof.verify(epochs, &result) {
        Err(error @ ResultProofError::History(ReceiptError::UnknownEpoch { .. })) => {
            bail!("{error}; {UNKNOWN_EPOCH_HINT}")
        }
        outcome => outcome.context("result_proof does not prove result")?,
    }
    let (inclusion, summary, certificate) = (&proof.inclusion, proof.proof.summary, &proof.proof.certificate);
    let is_payload_checked =
        document.check_message(epochs, expected_payload, (inclusion, &summary), "result_proof")?;
    let retired_members = epochs.get_retired_members(certificate.epoch);
    let signers = certificate.signatures.iter().map(|&(signer, _)| signer);
    let is_weak = certificate.rests_on_retired_keys(epochs);
    let retired_signers =
        Vec::from_iter(signers.filter(|&signer| is_weak && retired_members.contains(signer)));
    let (index, epoch, signature_count) = (inclusion.index, certificate.epoch, certificate.signatures.len());
    let (mut fields, prefix) = match receipt {
        Some(VerifiedDocument { result: fields, text, claim }) => {
            check_field("the index of result_proof", Some(json!(index)), fields["index"].clone(), "receipt")?;
            ensure!(
                matches!(claim, Claim::Block(block) if block == summary),
                "result_proof and receipt are of different blocks"
            );
            (fields, text + "\n")
        }
        None => {
            let fields = json!({
                "valid": true, "kind": "result", "message_id": inclusion.message_id, "index": index, "height": summary.height,
                "timestamp_ms": summary.timestamp_ms, "is_payload_checked": is_payload_checked, "retired_signers": [],
            });
            (fields, String::new())
        }
    };
    fields["result"] = BASE64_STANDARD.encode(&result).into();
    fields["result_epoch"] = epoch.into();
    fields["result_signature_count"] = signature_count.into();
    fields["needs_confirmation"] = (is_weak || fields["needs_confirmation"] == true).into();
    let listed = fields["retired_signers"].as_array_mut().context("retired_signers is a list")?;
    listed.extend(Vec::from_iter(
        retired_signers.iter().map(|signer| json!(signer)).filter(|signer| !listed.contains(signer)),
    ));
    let text = format!(
        "{prefix}Valid result of message {} at index {index}, signed by {signature_count} members of epoch {epoch}: {}{}",
        inclusion.message_id,
        format_preview(&result),
        describe_weak_signatures(is_weak, &retired_signers, epochs)
    );
    Ok(VerifiedDocument {
        result: fields,
        text,
        claim: Claim::Result { index, summary, root: proof.proof.root, rests_on_retired_keys: is_weak },
    })
}
