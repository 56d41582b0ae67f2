//! Damaged, incomplete and forged backups.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use stockade_types::*;

use super::fixture::*;
use crate::{chain_state::ChainState, *};

/// Flips a bit of `pattern` in the newest segment, and returns that segment's path.
fn damage_pattern(directory: &Path, pattern: &[u8]) -> PathBuf {
    let path = fs::read_dir(directory.join("log")).unwrap().map(|entry| entry.unwrap().path()).max().unwrap();
    let mut content = fs::read(&path).unwrap();
    let offset = content.windows(pattern.len()).position(|window| window == pattern).unwrap();
    content[offset] ^= 1;
    fs::write(&path, content).unwrap();
    path
}

#[test]
fn refuses_each_forged_part_of_a_block() {
    let forge_functions: [fn(&mut FinalBlock); 6] = [
        |block| block.header.timestamp_ms += 1,
        |block| block.summary.first_index += 1,
        |block| block.messages[0].id = Digest::ZERO,
        |block| block.messages[0].expires_at_ms += 1,
        |block| block.records.push((ReplicaId::from_index(0), "record".into())),
        |block| Arc::make_mut(block.certificate.as_mut().unwrap()).signatures[0].signature.0[0] ^= 1,
    ];
    for (index, forge_block) in forge_functions.into_iter().enumerate() {
        let fixture = Fixture::new();
        let mut chain = fixture.build_message_chain(&[(0, "a"), (0, "b"), (0, "c")]);
        forge_block(Arc::make_mut(&mut chain[1].block));
        let result = fixture.write_disk(0, list_records(&chain, &[]), None).verify();
        assert!(
            matches!(result, Err(RecoveryError::InvalidBackup { height: 2, .. })),
            "case {index}: {result:?}"
        );
    }
}

#[test]
fn reports_a_damaged_block_and_refuses_a_missing_segment() {
    let fixture = Fixture::new();
    let chain = fixture.build_message_chain(&[(0, "a"), (0, "damaged"), (0, "c")]);
    drop(stockade_storage::open(&fixture.get_member(0).storage, drop).unwrap());
    fixture.write_disk(0, list_records(&chain, &[]), None);
    let directory = fixture.get_backup_directory(0);
    let path = damage_pattern(&directory, b"damaged");
    assert_eq!(
        Backup::open(&directory, &fixture.group.epochs).unwrap().verify().unwrap().damaged_heights,
        [2..=2]
    );
    fs::remove_file(path).unwrap();
    let error = Backup::open(&directory, &fixture.group.epochs).err().unwrap();
    assert!(error.to_string().contains("files are missing"), "{error}");
}

#[test]
fn refuses_backups_with_conflicting_certified_blocks() {
    let fixture = Fixture::new();
    let backups = [(0, "a"), (1, "b")].map(|(index, payload)| {
        fixture.write_disk(index, list_records(&fixture.build_message_chain(&[(0, payload)]), &[]), None)
    });
    let result = create_plan(&backups, &fixture.group.epochs, false, 0, |_| Ok(Vec::new()));
    assert!(matches!(result, Err(RecoveryError::ConflictingLogs { height: 1, .. })));
}

#[test]
fn recovers_from_a_backup_whose_newest_blocks_are_uncertified_or_follow_damage() {
    for is_damaged in [false, true] {
        let fixture = Fixture::new();
        let mut chain = fixture.build_message_chain(&[(0, "a"), (0, "b"), (0, "c"), (0, "d"), (0, "e")]);
        for block in chain[3..].iter_mut().filter(|_| !is_damaged) {
            Arc::make_mut(&mut block.block).certificate = None;
        }
        let blocks = chain[..2].iter().map(|block| block.block.clone());
        let state =
            ChainState::replay(&fixture.group.membership, &RecoveredState::default(), blocks).unwrap();
        let state = encode(&(1u16, state.ledger.get_state(), &state.governance)).into();
        let checkpoint =
            LogRecord::Checkpoint(Arc::new(Checkpoint { height: 2, replay_from_height: 2, state }));
        let records = [list_records(&chain[..2], &[]), vec![checkpoint], list_records(&chain[2..], &[])];
        fixture.write_disk(0, records.concat(), None);
        if is_damaged {
            damage_pattern(&fixture.get_backup_directory(0), &encode(&chain[3].block.header));
        }
        fs::remove_dir_all(fixture.get_member(0).storage.directory).unwrap();
        let backups = [Backup::open(&fixture.get_backup_directory(0), &fixture.group.epochs).unwrap()];
        let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
        fixture.sign_as(&[0, 1, 2, 0, 1, 2], &mut recovery, backup).unwrap();
        assert_eq!(recovery.build_report().end_index, 3);
        fixture.check_recovery(&recovery, backup, &chain[..3]);
    }
}
