//! Signs and submits an incoming member's confirmation of an approved proposal.
//!
//! Invariant: unless forced, no confirmation is signed for an epoch that would lack a quorum now.

use anyhow::{Context, ensure};
use stockade_client::Client;
use stockade_types::{
    Change, ConfirmationStatement, Digest, Member, MemberSet, Membership, Record, ReplicaId, SecretKey,
    encode,
};

use super::{
    ApprovalOptions, POLL_INTERVAL, append_adoption, append_approvers,
    changes::{Preview, build_preview},
    connect_entry_replica, describe_adoption, fetch_report, find_adoption, find_proposal,
    quorum::wait_for_next_quorum,
    require_proposal, wait_for_report,
};

/// Confirms a proposal of exactly `changes` that waits for confirmations. Returns `None` if there is none.
pub async fn confirm_changes(
    client: &Client,
    key: &SecretKey,
    changes: &[Change],
) -> anyhow::Result<Option<Preview>> {
    let entry_replica = connect_entry_replica(client, None, None).await?;
    let mut proposals = fetch_report(client, entry_replica).await?.proposals.into_iter();
    let Some(open) =
        proposals.find(|open| open.proposal.changes == changes && !open.awaited_confirmations.is_empty())
    else {
        return Ok(None);
    };
    let id = open.proposal.compute_digest();
    confirm_proposal(client, entry_replica, key, id, ApprovalOptions::default()).await.map(Some)
}

/// Returns once the proposal is adopted, or waits only for the confirmations of other keys.
pub async fn confirm_proposal(
    client: &Client,
    entry_replica: ReplicaId,
    key: &SecretKey,
    id: Digest,
    options: ApprovalOptions,
) -> anyhow::Result<Preview> {
    let report = wait_for_report(client, entry_replica, |report| {
        find_proposal(report, id).is_some_and(|open| !open.awaited_confirmations.is_empty())
            || find_adoption(report, id).is_some()
    })
    .await?;
    if let Some(adopted) = find_adoption(&report, id) {
        return Ok(describe_adoption(adopted));
    }
    let (open, epochs) = (require_proposal(&report, id, entry_replica)?, client.get_epochs());
    let (current, (mut preview, next)) = (epochs.get_newest(), build_preview(&open.proposal, &epochs)?);
    let (public_key, incoming) = (key.get_public_key(), open.proposal.get_incoming_members());
    let replica = (next.members.iter())
        .find(|member| member.public_key == public_key && incoming.contains(member.replica))
        .with_context(|| {
            format!(
                "proposal {id} adds, replaces, rekeys or reinstates no member with public key {public_key}"
            )
        })?
        .replica;
    let (approver_count, quorum) = (open.approvers.len(), current.thresholds.quorum);
    ensure!(
        approver_count >= quorum,
        "proposal {id} has {approver_count} of {quorum} approvals; confirm it once a quorum has approved"
    );
    let next = Membership::new(epochs.get_group_id(), next)?;
    if let Err(error) =
        wait_for_next_quorum(client, entry_replica, &current.epoch, &next, MemberSet::EMPTY).await
    {
        ensure!(
            options.force,
            "nothing was signed: {error:#}; `stockade member confirm --force` signs anyway"
        );
        preview.add_warning(format!("{error:#}"));
    }
    if options.dry_run {
        preview.mark_dry_run();
        return Ok(preview);
    }
    let created_at_ms = client.fetch_block_time_ms().await;
    let statement =
        ConfirmationStatement { replica, proposer: open.proposal.proposer, proposal_id: id, created_at_ms };
    let record = Record::create_confirmation(key, current.signing_id, statement);
    client.submit_record(entry_replica, encode(&record).into()).await?;
    let is_adopted = |member: &&Member| {
        (member.public_key, member.rejoin_nonce) == (public_key, None)
            && member.incarnation > current.epoch.number
    };
    let wait_for_outcome = async {
        loop {
            // Any member's proof serves, since the change may disconnect the entry replica.
            if let Ok(epochs) = client.refresh_epochs().await
                && let Some(member) = (epochs.get_proofs().iter())
                    .find_map(|proof| proof.epoch.get_member(replica).filter(is_adopted))
            {
                return append_adoption(&mut preview, member.incarnation);
            }
            if let Ok(report) = fetch_report(client, entry_replica).await
                && let Some(open) = find_proposal(&report, id)
                && !open.awaited_confirmations.is_empty()
                && !open.awaited_confirmations.contains(&replica)
            {
                return append_approvers(&mut preview, open, quorum);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(options.timeout, wait_for_outcome).await.with_context(|| {
        format!(
            "replica {entry_replica} did not order the confirmation of proposal {id} within {} s; check this host's clock and \
             `stockade member pending`",
            options.timeout.as_secs_f64()
        )
    })?;
    Ok(preview)
}
