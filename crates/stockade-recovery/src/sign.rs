//! Adds a member's signature to a plan.
//!
//! Invariants: a member signs only a plan that covers every block and vote on its own disk. It gives up its signing
//! state before it signs a closing block, so that a complete plan leaves no quorum in the old epoch.

use stockade_types::{BlockRef, Digest, EpochChain, EpochProof, RECOVERY_VIEW, SigningState};

use crate::{Backup, LocalMember, Recovery, RecoveryError, locked_disk::LockedDisk, plan::PlanSignature};

/// By how much a plan's timestamp may exceed a signer's clock. The recovered group pauses for at most this time.
const MAX_CLOCK_LEAD_MS: u64 = 5_000;

/// The length of the prefix that a signer's rejoin nonce shares with the digest of its closing block. Unlike its vote,
/// the nonce survives a start that reaches the new epoch.
const NONCE_PREFIX_BYTES: usize = 16;

/// The half of `closing_digest` records `has_intact_disk`, because the signer gives up the incarnation that showed it.
fn get_nonce_prefix(closing_digest: &Digest, has_intact_disk: bool) -> &[u8] {
    let (first_half, second_half) = closing_digest.0.split_at(NONCE_PREFIX_BYTES);
    if has_intact_disk { first_half } else { second_half }
}

/// Returns whether the member's key may have voted in the recovered epoch on another disk than the one with `state`. That
/// is `None` for a disk whose state shows nothing.
pub(crate) fn may_have_voted(
    member: &LocalMember,
    epochs: &EpochChain,
    state: Option<&SigningState>,
) -> bool {
    let EpochProof { certificate, epoch, .. } = &**epochs.get_proofs().last().expect("the plan is complete");
    let signing_member = epochs
        .get_membership(certificate.block.epoch)
        .and_then(|closed| closed.epoch.get_member(member.replica));
    let is_signer = certificate.signatures.iter().any(|signature| signature.signer == member.replica)
        && signing_member.is_some_and(|entry| entry.public_key == member.key.get_public_key());
    let own_prefixes = [false, true].map(|is_intact| get_nonce_prefix(&certificate.block.digest, is_intact));
    let is_known_disk = state.is_some_and(|state| match state.rejoin_nonce {
        Some(nonce) if own_prefixes.contains(&&nonce.0[..NONCE_PREFIX_BYTES]) => true,
        // This plan was applied to the disk.
        None if state.epoch == epoch.number && state.incarnation.is_none() => true,
        // The disk comes from `replica init`, or has voted before the plan.
        nonce => !is_signer && (nonce.is_none() || state.incarnation.is_some()),
    });
    let was_applied =
        member.known_epochs.get_proofs().iter().any(|proof| proof.certificate.block == certificate.block);
    !is_known_disk && (is_signer || was_applied)
}

/// Fails if the member's group file knows more than the planner did, or the plan is ahead of the member's clock.
fn check_plan_is_current(
    recovery: &Recovery,
    member: &LocalMember,
    round_epoch: u64,
) -> Result<(), RecoveryError> {
    let epoch = member.known_epochs.get_newest().epoch.number;
    let plan_epoch = recovery.get_plan().content.known_epoch.max(round_epoch);
    if epoch > plan_epoch {
        return Err(RecoveryError::NewerGroupFile { epoch, plan_epoch });
    }
    recovery.get_plan().check_known_recovery(&member.known_epochs)?;
    let content = &recovery.get_plan().content;
    let proven_recovery =
        member.known_epochs.get_newest().last_recovery.max(recovery.get_base_membership().last_recovery);
    let unproven_recovery = content.known_recovery.filter(|&known| Some(known) > proven_recovery);
    let timestamp_ms = content.timestamp_ms.max(unproven_recovery.map_or(0, |known| known.timestamp_ms));
    let ahead_ms = timestamp_ms.saturating_sub(member.clock_ms);
    if ahead_ms > MAX_CLOCK_LEAD_MS {
        return Err(RecoveryError::FuturePlan { ahead_ms });
    }
    Ok(())
}

/// Adds the member's signature to the current round, and returns `false` if none is missing.
///
/// `nonce` is random. With `is_forced`, the member signs although it has signed another plan's closing block.
pub fn sign_plan(
    recovery: &mut Recovery,
    backup: &Backup,
    member: &LocalMember,
    mut nonce: Digest,
    is_forced: bool,
) -> Result<bool, RecoveryError> {
    let signer = member.replica;
    let round = recovery.get_round().filter(|round| !round.signers.contains(&signer));
    let Some((round, signature)) = round.zip(recovery.create_signature(signer, &member.key)) else {
        return Ok(false);
    };
    let mut signature = PlanSignature { signer, signature, has_intact_disk: false };
    if !recovery.accepts_signature(&signature) {
        return Err(RecoveryError::NotSigner { replica: signer, epoch: round.epoch });
    }
    check_plan_is_current(recovery, member, round.epoch)?;

    let disk = LockedDisk::open(&member.storage)?;
    let recovered = &disk.storage.recovered;
    let state = recovered.signing_state.clone().unwrap_or_default();
    let kept_digests: Vec<_> =
        recovery.get_tail().iter().map(|(header, _)| header.compute_digest()).collect();
    let has_unusable_blocks = disk.check_coverage(backup, &kept_digests)?;
    let own_tail =
        recovery.reselect_tail(|candidates| candidates.add_disk(recovered, state.prepared.clone()));
    let mut own_headers = own_tail.blocks.iter().map(|(header, _)| header);
    if let Some(header) = own_headers.find(|header| !kept_digests.contains(&header.compute_digest())) {
        return Err(RecoveryError::UncoveredBlock { directory: disk.directory, height: header.height });
    }
    let base_epoch = &recovery.get_base_membership().epoch;
    signature.has_intact_disk = own_tail.is_complete
        && !has_unusable_blocks
        && !recovered.is_file_copy
        && state.epoch <= base_epoch.number
        && base_epoch.get_member(signer).is_some_and(|member| state.incarnation == Some(member.incarnation));

    if let Some(block) = recovery.get_closing_block() {
        let proofs = recovery.get_epochs().get_proofs();
        let is_of_other_plan = |signed: &BlockRef| {
            signed.view >= RECOVERY_VIEW
                && signed.digest != block.digest
                && proofs.iter().all(|proof| proof.certificate.block.digest != signed.digest)
        };
        if let Some(signed) = state.last_prepare.filter(is_of_other_plan).filter(|_| !is_forced) {
            return Err(RecoveryError::OtherPlanSigned(signed.epoch));
        }
        signature.has_intact_disk |= state.incarnation.is_none()
            && state.last_prepare == Some(block)
            && (state.rejoin_nonce)
                .is_some_and(|stored| stored.0.starts_with(get_nonce_prefix(&block.digest, true)));
        nonce.0[..NONCE_PREFIX_BYTES]
            .copy_from_slice(get_nonce_prefix(&block.digest, signature.has_intact_disk));
        let (rejoin_nonce, last_prepare) = (Some(nonce), Some(block));
        disk.sync_state(Some(SigningState {
            incarnation: None,
            lane_tips: Vec::new(),
            rejoin_nonce,
            last_prepare,
            ..state
        }))?;
    }
    recovery.add_signature(signature)
}
