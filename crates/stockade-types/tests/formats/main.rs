//! Generates `docs/test-vectors.json`. Each case states its expected validity, which is checked here.

mod evidence;
mod fixture;
mod ids;
mod receipts;
mod results;

use serde_json::json;
use stockade_types::{FORMAT_VERSION, GroupFile};

#[test]
fn committed_vectors_match_the_implementation() {
    let fixture = fixture::Fixture::new();
    let vectors = json!({
        "format_version": FORMAT_VERSION,
        "group": ids::create_group_vector(&fixture),
        "signatures": ids::create_signature_vectors(&fixture),
        "messages": ids::create_message_vectors(&fixture),
        "merkle_trees": ids::create_merkle_vectors(&fixture),
        "batches": ids::create_batch_vectors(&fixture),
        "records": evidence::create_record_vectors(&fixture),
        "epoch_chains": receipts::create_epoch_chain_vectors(&fixture),
        "receipts": receipts::create_receipt_vectors(&fixture),
        "results": results::create_result_vectors(&fixture),
        "recovery": receipts::create_recovery_vector(&fixture),
        "extended_parameters": receipts::create_extended_parameter_vectors(&fixture),
        "evidence": evidence::create_evidence_vectors(&fixture),
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/test-vectors.json");
    if std::env::var_os("STOCKADE_UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    let committed: serde_json::Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    for (section, generated) in vectors.as_object().unwrap() {
        assert!(
            committed[section] == *generated,
            "section {section} of {path} is outdated; update docs/protocol.md and set STOCKADE_UPDATE_VECTORS=1"
        );
    }
}

#[test]
fn group_file_without_lane_window_bytes_means_2_mib_and_keeps_its_group_id() {
    let (fixture, line) = (fixture::Fixture::new(), "lane_window_bytes = 2097152\n");
    let text = GroupFile { epochs: fixture.genesis_chain }.to_toml();
    assert!(text.contains(line), "{text}");
    let epochs = GroupFile::from_toml(&text.replace(line, "")).unwrap().epochs;
    assert_eq!(epochs.get_genesis().epoch.parameters.lane_window_bytes, 2 << 20);
    assert_eq!(epochs.get_group_id(), fixture.group_id);
}
