//! Signs and submits a member's approvals.
//!
//! Invariant: unless forced, no approval is signed for an epoch that would lack a quorum now, or that exceeds the limits
//! of the signer's own configuration. Every approver checks, so the check also precedes the adopting approval.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use serde_json::json;
use stockade_accountability::{PROPOSAL_INTERVAL_MS, PendingProposal, ProposalReport, apply_changes};
use stockade_client::Client;
use stockade_node::{NodeConfig, load_identity};
use stockade_types::{
    Change, ChangeProposal, Digest, Epoch, EpochChain, MemberSet, Membership, Record, ReplicaId, SecretKey,
    encode,
};

use super::{
    POLL_INTERVAL, PROPAGATION_TIMEOUT, append_adoption, append_approvers,
    changes::{Preview, build_preview},
    connect_entry_replica, describe_adoption, fetch_report, find_adoption, find_proposal,
    history::check_history,
    live_messages::check_live_messages,
    quorum::wait_for_next_quorum,
    require_proposal,
    service_version::check_service_version,
    wait_for_report,
};
use crate::{
    client::{TlsOptions, parse_seconds},
    output::print_progress,
    resources::check_epoch_limits,
};

#[derive(Clone, Copy, clap::Args)]
pub struct ApprovalOptions {
    /// Print the preview and sign nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Sign even if the new epoch lacks a running quorum or the only archive, cannot hold the live messages, or exceeds this replica's limits
    #[arg(long)]
    pub force: bool,
    /// Sign even if a departing member does not answer and may be the only archive; the other checks remain
    #[arg(long)]
    pub allow_unreachable: bool,
    /// Time to wait for the log to contain the approval
    #[arg(long = "timeout-s", value_name = "S", default_value = "30", value_parser = parse_seconds)]
    pub timeout: Duration,
}

impl Default for ApprovalOptions {
    fn default() -> Self {
        Self { dry_run: false, force: false, allow_unreachable: false, timeout: Duration::from_secs(30) }
    }
}

/// A current member's key, and the replica through which its approvals enter the log.
pub struct Signer {
    options: ApprovalOptions,
    config: NodeConfig,
    replica: ReplicaId,
    key: SecretKey,
    pub epochs: EpochChain,
    client: Client,
    entry_replica: ReplicaId,
}

/// `expected` is the result of [`apply_changes`]. Unless `changes` set the leader order, the adoption rotates it to the current leader.
fn is_result_of_changes(adopted: &Epoch, mut expected: Epoch, changes: &[Change]) -> bool {
    if !changes.iter().any(|change| matches!(change, Change::SetLeaderOrder { .. })) {
        let first_index =
            expected.leader_order.iter().position(|leader| Some(leader) == adopted.leader_order.first());
        expected.leader_order.rotate_left(first_index.unwrap_or(0));
    }
    *adopted == expected
}

impl Signer {
    pub async fn connect(
        config_path: &Path,
        options: ApprovalOptions,
        entry_replica: Option<ReplicaId>,
        tls: &TlsOptions,
    ) -> anyhow::Result<Self> {
        let config = NodeConfig::read_from(config_path)?;
        let (key, stored_epochs) = load_identity(&config)?;
        let (replica, mut client_config) = (config.replica, tls.to_client_config()?);
        // An API that listens on loopback is not reachable at its advertised address, whose name TLS needs.
        if config.api_listen_address.ip().is_loopback() && client_config.tls.is_none() {
            client_config.api_addresses.insert(replica, config.api_listen_address.to_string());
        }
        let client = Client::new(stored_epochs, client_config);
        let entry_replica = connect_entry_replica(&client, entry_replica, Some(replica)).await?;
        let epochs = client.get_epochs();
        let epoch = &epochs.get_newest().epoch;
        ensure!(
            epoch.get_member(replica).is_some_and(|member| member.public_key == key.get_public_key()),
            "the key of --config {} is not the key of a member in epoch {}",
            config_path.display(),
            epoch.number
        );
        Ok(Self { options, config, replica, key, epochs, client, entry_replica })
    }

    pub fn is_own_replica_the_entry(&self) -> bool {
        self.entry_replica == self.replica
    }

    /// Returns the entry replica's claim.
    pub async fn fetch_open_proposals(&self) -> anyhow::Result<Vec<PendingProposal>> {
        let is_current = |report: &ProposalReport| report.epoch >= self.epochs.get_newest().epoch.number;
        Ok(wait_for_report(&self.client, self.entry_replica, is_current).await?.proposals)
    }

    pub async fn propose_changes(&self, changes: Vec<Change>) -> anyhow::Result<Preview> {
        let epoch = &self.epochs.get_newest().epoch;
        let mut proposal = ChangeProposal {
            base_epoch: epoch.number,
            proposer: self.replica,
            created_at_ms: self.client.fetch_block_time_ms().await,
            changes,
        };
        let report =
            wait_for_report(&self.client, self.entry_replica, |report| report.epoch >= epoch.number).await?;
        if let Some(open) = report.proposals.iter().find(|open| open.proposal.proposer == self.replica) {
            if open.proposal.changes == proposal.changes {
                // A repeated command keeps the approvals that the proposal has collected.
                proposal.clone_from(&open.proposal);
            } else {
                let earliest_ms = open.proposal.created_at_ms.saturating_add(PROPOSAL_INTERVAL_MS);
                proposal.created_at_ms =
                    earliest_ms.clamp(proposal.created_at_ms, proposal.created_at_ms + PROPOSAL_INTERVAL_MS);
                print_progress(format_args!("note: this proposal replaces proposal {}", open.id));
            }
        }
        self.submit_approval(proposal, report).await
    }

    /// Approves every open proposal of exactly `changes`, after making one if there is none. If several members propose
    /// at once, each then sees the proposal that the log ordered first, so that one collects all approvals.
    pub async fn approve_changes(&self, changes: Vec<Change>) -> anyhow::Result<Preview> {
        let current = self.epochs.get_newest();
        let mut outcome: Option<Preview> = None;
        let mut approved_ids = Vec::new();
        let result = loop {
            let report = wait_for_report(&self.client, self.entry_replica, |report| {
                report.epoch >= current.epoch.number
            })
            .await?;
            let next_id = (report.proposals.iter())
                .filter(|open| open.proposal.changes == changes)
                .map(|open| open.proposal.compute_digest())
                .find(|id| !approved_ids.contains(id));
            let is_outdated = report.last_adopted.is_some_and(|adopted| adopted.epoch > current.epoch.number);
            let result = match (next_id, outcome) {
                _ if is_outdated => Err(anyhow::anyhow!("the group has adopted another proposal meanwhile")),
                (Some(id), _) => self.approve_proposal(id).await,
                (None, None) => self.propose_changes(changes.clone()).await,
                (None, Some(preview)) => break Ok(preview),
            };
            match result {
                Ok(preview) if preview.json["state"] == "pending" => {
                    approved_ids.push(serde_json::from_value::<Digest>(preview.json["id"].clone())?);
                    outcome = Some(preview);
                }
                result => break result,
            }
        };
        match result {
            Err(error) => self.find_equal_adoption(&changes).await.ok_or(error),
            result => result,
        }
    }

    /// Returns the outcome if another member's proposal has had the effect of `changes` meanwhile.
    async fn find_equal_adoption(&self, changes: &[Change]) -> Option<Preview> {
        let current = self.epochs.get_newest();
        let expected = apply_changes(&self.epochs, current, changes).ok()?;
        let deadline = Instant::now() + PROPAGATION_TIMEOUT;
        while Instant::now() < deadline {
            if let Some(next) = self.client.refresh_epochs().await.ok()?.get_membership(expected.number) {
                let json = json!({"state": "adopted", "epoch": expected.number});
                let text = format!("The changes were adopted in epoch {}", expected.number);
                return is_result_of_changes(&next.epoch, expected, changes)
                    .then_some(Preview { json, text });
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        None
    }

    pub async fn approve_proposal(&self, id: Digest) -> anyhow::Result<Preview> {
        let report = wait_for_report(&self.client, self.entry_replica, |report| {
            find_proposal(report, id).is_some() || find_adoption(report, id).is_some()
        })
        .await?;
        if let Some(adopted) = find_adoption(&report, id) {
            return Ok(describe_adoption(adopted));
        }
        let pending = require_proposal(&report, id, self.entry_replica)?;
        self.submit_approval(pending.proposal.clone(), report).await
    }

    /// Checks `next` against the limits on parameters, this replica's configuration and the running members.
    async fn check_next_epoch(&self, next: &Membership, learners: MemberSet) -> anyhow::Result<()> {
        let current = self.epochs.get_newest();
        check_epoch_limits(&self.config, current, next)?;
        wait_for_next_quorum(&self.client, self.entry_replica, &current.epoch, next, learners).await
    }

    async fn submit_approval(
        &self,
        proposal: ChangeProposal,
        report: ProposalReport,
    ) -> anyhow::Result<Preview> {
        let (id, (mut preview, next)) = (proposal.compute_digest(), build_preview(&proposal, &self.epochs)?);
        proposal.check_new_keys()?;
        // A hostile entry replica could show a postdated proposal, and have its approvals ordered later without a confirmation.
        (proposal.check_time(self.client.fetch_block_time_ms().await))
            .with_context(|| format!("proposal {id} cannot be approved now; check this host's clock"))?;
        let learners: MemberSet = proposal.list_learners().map(|learner| learner.replica).collect();
        let (members, has_learner) = (self.epochs.get_newest().members, !learners.is_empty());
        let allow_unreachable = self.options.allow_unreachable;
        let history_check =
            check_history(&self.client, members, &proposal.changes, has_learner, allow_unreachable)
                .await
                .map(|warnings| warnings.into_iter().for_each(|warning| preview.add_warning(warning)));
        let next_membership = Membership::new(self.epochs.get_group_id(), next.clone())?;
        let version_check =
            check_service_version(&self.client, &self.epochs.get_newest().epoch, &next_membership)
                .await
                .map(|warning| warning.into_iter().for_each(|warning| preview.add_warning(warning)));
        let current = &self.epochs.get_newest().epoch;
        let table_check = check_live_messages(&self.client, self.entry_replica, current, &next).await;
        // `--force` overrides every check, so no error may hide another.
        let checks = [
            self.check_next_epoch(&next_membership, learners).await,
            history_check,
            version_check,
            table_check,
        ];
        let errors: Vec<_> =
            checks.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")).collect();
        if !errors.is_empty() {
            // The other members' approvals may have completed the quorum meanwhile.
            let is_adopted =
                find_adoption(&fetch_report(&self.client, self.entry_replica).await?, id).is_some();
            ensure!(
                self.options.force || is_adopted,
                "nothing was signed: {}; --force signs anyway",
                errors.join(". Also, ")
            );
            errors.into_iter().for_each(|error| preview.add_warning(error));
        }
        if self.options.dry_run {
            preview.mark_dry_run();
            return Ok(preview);
        }
        if !find_proposal(&report, id).is_some_and(|pending| pending.approvers.contains(&self.replica)) {
            let record = Record::create_approval(
                &self.key,
                self.epochs.get_newest().signing_id,
                self.replica,
                proposal.clone(),
            );
            let submission = self.client.submit_record(self.entry_replica, encode(&record).into()).await;
            // The other members' approvals may have completed the quorum meanwhile.
            if submission.is_err()
                && find_adoption(
                    &wait_for_report(&self.client, self.entry_replica, |report| {
                        find_adoption(report, id).is_some()
                    })
                    .await?,
                    id,
                )
                .is_none()
            {
                submission?;
            }
        }
        let timeout = self.options.timeout;
        let wait_for_outcome = async {
            tokio::select! {
                result = self.wait_for_approval(&proposal, &mut preview) => result,
                () = self.wait_for_epoch_without_entry(&next, &proposal.changes) => {
                    append_adoption(&mut preview, next.number);
                    Ok(())
                }
            }
        };
        tokio::time::timeout(timeout, wait_for_outcome).await.with_context(|| {
            format!(
                "replica {} did not confirm the approval of proposal {id} within --timeout-s {}; \
                 check this host's clock and `stockade member pending`",
                self.entry_replica,
                timeout.as_secs_f64()
            )
        })??;
        Ok(preview)
    }

    /// Returns once any member proves `next`, if that epoch removes the entry replica or changes its key or address.
    /// The others may then close its links before it has the closing block.
    async fn wait_for_epoch_without_entry(&self, next: &Epoch, changes: &[Change]) {
        if next.get_member(self.entry_replica)
            == self.epochs.get_newest().epoch.get_member(self.entry_replica)
        {
            return std::future::pending().await;
        }
        let has_next = |epochs: EpochChain| {
            epochs
                .get_membership(next.number)
                .is_some_and(|proven| is_result_of_changes(&proven.epoch, next.clone(), changes))
        };
        while !self.client.refresh_epochs().await.is_ok_and(has_next) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until the log contains the approval and, if a quorum has approved and no learner or confirmation is awaited,
    /// until the new epoch has begun.
    async fn wait_for_approval(
        &self,
        proposal: &ChangeProposal,
        preview: &mut Preview,
    ) -> anyhow::Result<()> {
        let id = proposal.compute_digest();
        loop {
            let report = fetch_report(&self.client, self.entry_replica).await?;
            if let Some(adopted) = report.last_adopted.filter(|adopted| adopted.epoch > proposal.base_epoch) {
                ensure!(
                    adopted.id == id,
                    "proposal {id} was cancelled by the adoption of proposal {}",
                    adopted.id
                );
                if self.client.refresh_epochs().await?.get_membership(adopted.epoch).is_some() {
                    append_adoption(preview, adopted.epoch);
                    return Ok(());
                }
            } else if let Some(pending) = find_proposal(&report, id)
                && pending.approvers.contains(&self.replica)
                && (pending.approvers.len() < report.quorum
                    || !pending.awaited_learners.is_empty()
                    || !pending.awaited_confirmations.is_empty())
            {
                append_approvers(preview, pending, report.quorum);
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::testing::TestGroup;

    use super::*;

    #[test]
    fn rotated_leader_order_is_an_equal_adoption_unless_the_changes_set_it() {
        let expected = TestGroup::new(4).membership.epoch.clone();
        let mut adopted = expected.clone();
        adopted.leader_order.rotate_left(1);
        assert!(is_result_of_changes(&adopted, expected.clone(), &[]));
        let change = Change::SetLeaderOrder { leader_order: expected.leader_order.clone() };
        assert!(!is_result_of_changes(&adopted, expected.clone(), &[change]));
        adopted.leader_order.swap(1, 2);
        assert!(!is_result_of_changes(&adopted, expected, &[]));
    }
}
