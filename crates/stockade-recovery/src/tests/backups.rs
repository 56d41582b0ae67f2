//! Damaged, incomplete and forged backups.

use std::{fs, sync::Arc};

use stockade_types::*;

use super::fixture::*;
use crate::*;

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
    let path = fs::read_dir(directory.join("log")).unwrap().map(|entry| entry.unwrap().path()).max().unwrap();
    let mut content = fs::read(&path).unwrap();
    let offset = content.windows(7).position(|window| window == b"damaged").unwrap();
    content[offset] ^= 1;
    fs::write(&path, content).unwrap();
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
