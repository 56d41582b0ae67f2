//! `verify`: checks a receipt, a result, a proof or a complaint certificate against a group file. Only `--confirm` uses
//! the network.
//!
//! Invariant: every value that is printed comes from the verified proof, and a document field that contradicts
//! the proof fails the verification.

mod confirmation;
mod document;
mod results;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use stockade_client::Client;
use stockade_types::{
    EpochChain, EpochProof, Evidence, EvidenceDocument, MAX_PAYLOAD_BYTES, MemberSet, Membership, Receipt,
    ReceiptError, ReplicaId, Verdict,
};

use self::{
    confirmation::{Claim, confirm_claim},
    results::verify_result,
};
use crate::{
    client::{TlsOptions, block_on},
    options::{GroupOption, read_input},
    output::{OutputFormat, format_ids},
};
use document::{
    MessageDocument, UNKNOWN_EPOCH_HINT, VerifiedDocument, check_field, decode_field,
    describe_weak_signatures,
};

const MAX_DOCUMENT_BYTES: usize = 64 << 20;

/// Verify a receipt, a service's result, a proof or a complaint certificate offline
#[derive(clap::Args)]
#[command(after_help = r#"Example:
  curl -s http://127.0.0.1:7000/v1/messages -d '{"payload": "aGVsbG8="}' > receipt.json
  stockade verify --group group.toml --payload hello receipt.json"#)]
pub struct VerifyArguments {
    #[command(flatten)]
    group: GroupOption,
    /// JSON: the reply to a submission, a lookup or /v1/results, a message of a page, or a document from /v1/evidence; - for standard input
    document: PathBuf,
    /// The reply to GET /v1/epochs, for a document of an epoch that the group file does not have yet
    #[arg(long, value_name = "FILE")]
    epochs: Option<PathBuf>,
    /// Also check that the receipt is for a message with this text as its payload
    #[arg(long, value_name = "TEXT")]
    payload: Option<String>,
    /// Like --payload, with the content of a file
    #[arg(long, value_name = "FILE", conflicts_with = "payload")]
    payload_file: Option<PathBuf>,
    /// Also ask the current members whether their log has the block, the result or the sanction. Retired keys cannot forge that
    #[arg(long)]
    confirm: bool,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    tls: TlsOptions,
}

#[derive(Deserialize)]
struct EpochsDocument {
    proofs: Vec<EpochProof>,
}

/// Decodes from the text and not from a [`Value`], so that a repeated field is an error.
fn decode_json<T: DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<T> {
    let mut deserializer =
        serde_json::Deserializer::from_slice(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes));
    let value = serde_path_to_error::deserialize(&mut deserializer)?;
    deserializer.end()?;
    Ok(value)
}

fn append_epochs(epochs: &mut EpochChain, path: &Path) -> anyhow::Result<()> {
    let proofs = decode_json::<EpochsDocument>(&read_input(path, MAX_DOCUMENT_BYTES)?)?.proofs;
    Ok(proofs.into_iter().try_for_each(|proof| epochs.append_proof(Arc::new(proof)))?)
}

pub fn run_verify(arguments: VerifyArguments) -> anyhow::Result<()> {
    let mut epochs = arguments.group.read_epochs()?;
    if let Some(path) = &arguments.epochs {
        append_epochs(&mut epochs, path).with_context(|| format!("--epochs {}", path.display()))?;
    }
    let payload = match &arguments.payload_file {
        Some(path) => Some(read_input(path, MAX_PAYLOAD_BYTES)?),
        None => arguments.payload.map(String::into_bytes),
    };
    let bytes = read_input(&arguments.document, MAX_DOCUMENT_BYTES)?;
    let verify_with_epochs = |epochs: &EpochChain| {
        verify_document(&bytes, epochs, payload.clone()).with_context(|| {
            let (document, group) = (arguments.document.display(), arguments.group.group.display());
            format!("{document} does not verify with group file {group}")
        })
    };
    if !arguments.confirm {
        let document = verify_with_epochs(&epochs)?;
        check_offline(&document, &epochs)?;
        let VerifiedDocument { result, text, .. } = document;
        return arguments.format.print_result(&result, text);
    }
    block_on(async {
        let client = Client::new(epochs, arguments.tls.to_client_config()?);
        let epochs =
            client.confirm_epochs().await.context("--confirm: no quorum confirms the newest epoch")?;
        let VerifiedDocument { mut result, text, claim } = verify_with_epochs(&epochs)?;
        confirm_claim(&client, claim).await.context("--confirm: the group does not confirm the document")?;
        result["is_confirmed"] = true.into();
        let epoch = epochs.get_newest().epoch.number;
        arguments.format.print_result(
            &result,
            format_args!("{text}\nConfirmed by the members of the current epoch {epoch}."),
        )
    })
}

/// Fails if retired keys, or the hostile members of a grown group, could have made `document`.
fn check_offline(document: &VerifiedDocument, epochs: &EpochChain) -> anyhow::Result<()> {
    let Membership { epoch: newest, thresholds, .. } = &**epochs.get_newest();
    match document.claim {
        Claim::Result { rests_on_retired_keys: true, .. } => bail!(
            "result_proof rests on retired keys, or the group has grown: the newest epoch {} has the keys of fewer than {} \
             of its signers; read the result again, or pass --confirm",
            newest.number,
            thresholds.one_honest
        ),
        Claim::Sanction { verdict: Verdict { replica, epoch, .. }, may_frame_member: true } => bail!(
            "the signatures are valid, but they prove nothing against the current replica {replica}: the group has grown \
             since epoch {epoch}, and tolerates {} hostile members, who could be all of its accusers; pass --confirm",
            thresholds.max_faulty
        ),
        _ if document.result["needs_confirmation"] == true => {
            let retired_signers = Vec::<ReplicaId>::deserialize(&document.result["retired_signers"])?;
            bail!(
                "the signatures are valid, but prove nothing offline; pass --confirm.{}",
                describe_weak_signatures(true, &retired_signers, epochs)
            )
        }
        _ => Ok(()),
    }
}

fn verify_document(
    bytes: &[u8],
    epochs: &EpochChain,
    payload: Option<Vec<u8>>,
) -> anyhow::Result<VerifiedDocument> {
    let document = &decode_json::<Value>(bytes).context("it is not UTF-8 JSON")?;
    if ["receipt", "result", "result_proof"].iter().any(|name| document.get(name).is_some()) {
        let document: MessageDocument = decode_json(bytes)?;
        let verify_encoding =
            |encoding: &String| verify_receipt(&document, encoding, epochs, payload.clone());
        return match document.receipt.as_ref().map(verify_encoding).transpose()? {
            Some(receipt) if document.result.is_none() && document.result_proof.is_none() => Ok(receipt),
            receipt => verify_result(&document, epochs, payload, receipt),
        };
    }
    let evidence = document.get("document").unwrap_or(document);
    ensure!(
        evidence.get("evidence").is_some(),
        r#"the document has neither a "receipt" nor an "evidence" field, and no "result""#
    );
    ensure!(payload.is_none(), "--payload and --payload-file apply only to a receipt or a result");
    let evidence = serde_path_to_error::deserialize::<_, EvidenceDocument>(evidence)?;
    let verdict = evidence.verify(epochs)?;
    let Verdict { replica, public_key, epoch, class, reason, .. } = &verdict;
    let (signers, is_member) =
        (list_signers(&evidence.evidence), epochs.get_newest().members.contains(*replica));
    let retired_signers = Vec::from_iter((signers & epochs.get_retired_members(*epoch)).iter());
    // A proof needs no correct signer, since only the accused can make it.
    let may_lack_correct_accuser = matches!(evidence.evidence, Evidence::ComplaintCertificate(_))
        && epochs.may_lack_correct_signer(*epoch, signers);
    let needs_confirmation = may_lack_correct_accuser || !retired_signers.is_empty();
    ensure!(
        retired_signers.is_empty() || !is_member,
        "the signatures are valid, but they prove nothing against the current replica {replica}: the keys that replicas {} had in \
         epoch {epoch} are retired, and may have signed later",
        format_ids(&retired_signers)
    );
    let text = format!(
        "Valid evidence against replica {replica} (public key {public_key}) in epoch {epoch}: {reason} ({class:?}){}",
        describe_weak_signatures(needs_confirmation, &retired_signers, epochs)
    );
    let mut result = serde_json::to_value(&verdict)?;
    for (name, proven) in result.as_object().into_iter().flatten() {
        if let Some(stated) = document.get(name).filter(|&stated| stated != proven) {
            bail!("{name} is {stated}, but the evidence proves {proven}");
        }
    }
    (result["valid"], result["kind"]) = (true.into(), "evidence".into());
    result["retired_signers"] = json!(retired_signers);
    result["needs_confirmation"] = needs_confirmation.into();
    let claim = Claim::Sanction { verdict, may_frame_member: may_lack_correct_accuser && is_member };
    Ok(VerifiedDocument { result, text, claim })
}

fn list_signers(evidence: &Evidence) -> MemberSet {
    match evidence {
        Evidence::Proof(proof) => MemberSet::EMPTY.with(proof.get_culprit()),
        Evidence::ComplaintCertificate(certificate) => {
            certificate.complaints.iter().map(|complaint| complaint.statement.accuser).collect()
        }
    }
}

fn verify_receipt(
    document: &MessageDocument,
    encoding: &str,
    epochs: &EpochChain,
    expected_payload: Option<Vec<u8>>,
) -> anyhow::Result<VerifiedDocument> {
    let receipt: Receipt =
        borsh::from_slice(&decode_field("receipt", encoding)?).context("receipt is malformed")?;
    let summary = match receipt.verify(epochs) {
        Err(error @ ReceiptError::UnknownEpoch { .. }) => {
            bail!("{error}; {UNKNOWN_EPOCH_HINT}")
        }
        result => result?,
    };
    let (message_id, index, height) = (receipt.inclusion.message_id, receipt.inclusion.index, summary.height);
    let is_payload_checked =
        document.check_message(epochs, expected_payload, (&receipt.inclusion, summary), "receipt")?;
    let (epoch, signature_count) =
        (receipt.proof.certificate.block.epoch, receipt.proof.certificate.signatures.len());
    check_field("epoch", document.epoch, epoch, "receipt")?;
    check_field("signature_count", document.signature_count, signature_count, "receipt")?;
    let payload_note = match is_payload_checked {
        false => "Payload, nonce and expiry were not checked; pass --payload or --payload-file.",
        true => "Payload, nonce and expiry match the message id.",
    };
    let certificate = &receipt.proof.certificate;
    let needs_confirmation =
        epochs.rests_on_retired_keys(certificate) || epochs.needs_retired_keys(certificate);
    let retired_signers: Vec<_> = (certificate.signatures.iter().map(|vote| vote.signer))
        .filter(|&signer| needs_confirmation && epochs.get_retired_members(epoch).contains(signer))
        .collect();
    let text = format!(
        "Valid receipt: message {message_id} has index {index} at height {height}, \
         signed by {signature_count} members of epoch {epoch}.\n{payload_note}{}",
        describe_weak_signatures(needs_confirmation, &retired_signers, epochs)
    );
    let result = json!({
        "valid": true, "kind": "receipt", "message_id": message_id, "index": index, "height": height, "epoch": epoch,
        "timestamp_ms": summary.timestamp_ms, "signature_count": signature_count,
        "is_payload_checked": is_payload_checked, "retired_signers": retired_signers,
        "needs_confirmation": needs_confirmation,
    });
    Ok(VerifiedDocument { result, text, claim: Claim::Block(*summary) })
}

#[cfg(test)]
mod tests {
    use stockade_types::{testing::TestGroup, *};

    use super::*;

    #[test]
    fn verifies_evidence_and_the_fields_of_its_entry() {
        let group = TestGroup::new(4);
        let sign_commit = |digest| {
            let statement =
                CommitStatement { block: BlockRef { epoch: 0, view: 0, height: 1, digest }, summary: None };
            (statement, group.keys[2].sign_statement(group.membership.group_id, &statement))
        };
        let create_document = |signer| {
            let (first, second) = (sign_commit(Digest::ZERO), sign_commit(Digest([1; 32])));
            let proof = Proof::Commit { signer: ReplicaId::from_index(signer), first, second };
            json!(EvidenceDocument::new(Evidence::Proof(proof.into()), &group.epochs))
        };
        let verify_json =
            |document: Value| verify_document(document.to_string().as_bytes(), &group.epochs, None);
        assert_eq!(verify_json(create_document(2)).unwrap().result["replica"], 2);
        assert!(verify_json(create_document(1)).is_err());
        assert!(verify_json(json!({"replica": 2, "document": create_document(2)})).is_ok());
        let error = verify_json(json!({"replica": 1, "document": create_document(2)})).unwrap_err();
        assert_eq!(error.to_string(), "replica is 1, but the evidence proves 2");
    }

    /// Verifies a proof that the first key of replica 2 signs after `edit_epoch` has retired it.
    fn verify_proof_of_retired_key(edit_epoch: impl FnOnce(&mut Epoch)) -> anyhow::Result<VerifiedDocument> {
        let group = TestGroup::new(5);
        let (genesis, mut epochs) = (&group.membership, group.epochs.clone());
        let mut epoch = Epoch { number: 1, previous: genesis.epoch_digest, ..genesis.epoch.clone() };
        edit_epoch(&mut epoch);
        let epoch_proof = Arc::new(group.create_epoch_proof(epoch));
        let block = epoch_proof.certificate.block;
        epochs.append_proof(epoch_proof)?;
        let [first, second] = [Digest::ZERO, block.digest].map(|digest| {
            let statement = PrepareStatement { block: BlockRef { digest, ..block } };
            (statement, group.keys[2].sign_statement(genesis.signing_id, &statement))
        });
        let proof = Proof::Prepare { signer: ReplicaId::from_index(2), first, second };
        let document = json!(EvidenceDocument::new(Evidence::Proof(proof.into()), &epochs));
        let document = verify_document(document.to_string().as_bytes(), &epochs, None)?;
        check_offline(&document, &epochs).map(|()| document)
    }

    fn remove_replica(epoch: &mut Epoch) {
        let removed = epoch.members.remove(2);
        epoch.leader_order.retain(|&leader| leader != removed.replica);
    }

    #[test]
    fn refuses_evidence_that_a_retired_key_signs_against_a_current_member() {
        let public_key = SecretKey::from_seed([9; 32]).get_public_key();
        let error =
            verify_proof_of_retired_key(|epoch| epoch.members[2].public_key = public_key).unwrap_err();
        assert!(error.to_string().contains("replicas 2 had in epoch 0 are retired"), "{error}");
    }

    /// A document does not show whether the log ordered its evidence before the removal.
    #[test]
    fn refuses_evidence_that_a_removed_members_key_signs_later() {
        let text = verify_proof_of_retired_key(remove_replica).unwrap_err().to_string();
        assert!(text.contains("retired keys of replicas 2") && text.contains("--confirm"), "{text}");
    }
}
