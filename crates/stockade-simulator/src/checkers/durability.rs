//! Durability: receipts verify, and what they acknowledge is synced by every honest member that
//! voted to commit it, and by at least two.
//!
//! Together with agreement and the liveness check, this shows that an acknowledged message keeps its index and
//! reaches every honest member.

use std::{collections::BTreeMap, sync::Arc};

use stockade_types::{BlockProof, DeliveredBlock, FinalBlock, HistoryItem, Inclusion, LaneTip, Membership};

use super::require;
use crate::{Disk, HostId, Violation, driver::Host};

const MIN_HONEST_COPIES: usize = 2;

/// Checks that `block` continues the host's log and that the log has its batches.
pub(crate) fn check_final_append(host: HostId, disk: &Disk, block: &FinalBlock) -> Result<(), Violation> {
    let (height, log_height) = (block.header.height, disk.get_height());
    require!(
        height == log_height + 1,
        Contract,
        "host {host} appended height {height} after height {log_height}"
    );
    let missing_tip = block.batches.iter().find(|tip| disk.get_batch(tip.digest).is_none());
    require!(
        missing_tip.is_none(),
        Durability,
        "host {host} appended height {height} without {missing_tip:?}"
    );
    Ok(())
}

/// Checks that each fetched record is the one that the group has delivered. No simulated adversary forges an unconfirmed one.
pub(crate) fn check_stored_items(
    host: HostId,
    items: &[HistoryItem],
    blocks: &[Arc<FinalBlock>],
) -> Result<(), Violation> {
    let remove_certificate = |block: &FinalBlock| FinalBlock { certificate: None, ..block.to_unmarked() };
    for item in items {
        if let HistoryItem::Record(record) = item {
            let height = record.header.height;
            let expected = blocks.get(height as usize - 1).map(|block| remove_certificate(block));
            require!(
                expected == Some(remove_certificate(record)),
                Agreement,
                "host {host} stored a different block at height {height}"
            );
        }
    }
    Ok(())
}

/// Checks the last of `blocks` at the moment when the first honest host appends it.
pub(crate) fn check_replication(
    hosts: &[Host],
    lost_disks: &BTreeMap<HostId, Vec<Disk>>,
    membership: &Membership,
    blocks: &[Arc<FinalBlock>],
) -> Result<(), Violation> {
    let Some((block, ancestors)) = blocks.split_last() else { return Ok(()) };
    let height = block.header.height;
    // A host that lost its disk is within the fault budget, and counts if that disk held the batch.
    let is_holder = |host: HostId, tip: &LaneTip| {
        let mut disks = lost_disks.get(&host).into_iter().flatten().chain([&hosts[host].disk]);
        disks.any(|disk| disk.is_batch_synced(tip.digest))
    };
    let list_honest_hosts = || (0..hosts.len()).filter(|&host| hosts[host].is_honest);
    for tip in &block.batches {
        let copy_count = list_honest_hosts().filter(|&host| is_holder(host, tip)).count();
        require!(
            copy_count >= MIN_HONEST_COPIES,
            Durability,
            "height {height} is final, but {tip:?} is synced on {copy_count} honest disks"
        );
    }
    let signatures = block.certificate.iter().flat_map(|certificate| &certificate.signatures);
    for member in signatures.filter_map(|vote| membership.epoch.get_member(vote.signer)) {
        let Some(host) = list_honest_hosts().find(|&host| hosts[host].public_key == member.public_key) else {
            continue;
        };
        let covered_blocks =
            ancestors.iter().rev().take_while(|ancestor| ancestor.certificate.is_none()).chain([block]);
        let missing_tip = covered_blocks.flat_map(|block| &block.batches).find(|tip| !is_holder(host, tip));
        require!(
            missing_tip.is_none(),
            Durability,
            "host {host} committed height {height} without syncing {missing_tip:?}"
        );
    }
    Ok(())
}

/// Verifies the receipts of the messages at `leaf_indexes` in `blocks[0]`. The last block has a certificate, whose
/// signatures the agreement checker covers.
pub(crate) fn check_receipts(
    host: HostId,
    blocks: &[Arc<DeliveredBlock>],
    leaf_indexes: &[usize],
) -> Result<(), Violation> {
    let certificate = blocks.last().and_then(|last| last.block.certificate.as_deref());
    let Some(certificate) = certificate.filter(|_| !leaf_indexes.is_empty()) else { return Ok(()) };
    let summaries = blocks.iter().map(|delivered| delivered.block.summary).collect();
    let proof = BlockProof { summaries, certificate: certificate.clone() };
    let result = proof.verify_summary_chain().and_then(|summary| {
        leaf_indexes.iter().try_for_each(|&leaf_index| {
            let message_id = blocks[0].block.messages[leaf_index].id;
            let path = blocks[0].tree.get_path(leaf_index);
            Inclusion { message_id, index: summary.first_index + leaf_index as u64, path }.verify(summary)
        })
    });
    require!(result.is_ok(), Durability, "host {host} issued an invalid receipt: {result:?}");
    Ok(())
}
