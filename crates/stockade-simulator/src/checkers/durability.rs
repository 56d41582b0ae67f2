//! Durability: receipts verify, and what they acknowledge is synced on at least two honest disks.
//!
//! Together with agreement and the liveness check, this shows that an acknowledged message keeps its index and
//! reaches every honest member.

use std::{collections::BTreeMap, sync::Arc};

use stockade_types::{BlockProof, DeliveredBlock, FinalBlock, Inclusion};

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

/// Checks a block at the moment when the first honest host appends it.
pub(crate) fn check_replication(
    hosts: &[Host],
    lost_disks: &BTreeMap<HostId, Vec<Disk>>,
    block: &FinalBlock,
) -> Result<(), Violation> {
    for tip in &block.batches {
        // A host that lost its disk is within the fault budget, and counts if that disk held the batch.
        let holders = hosts.iter().enumerate().filter(|(index, host)| {
            let mut disks = lost_disks.get(index).into_iter().flatten().chain([&host.disk]);
            host.is_honest && disks.any(|disk| disk.is_batch_synced(tip.digest))
        });
        let copy_count = holders.count();
        require!(
            copy_count >= MIN_HONEST_COPIES,
            Durability,
            "height {} is final, but {tip:?} is synced on {copy_count} honest disks",
            block.header.height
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
