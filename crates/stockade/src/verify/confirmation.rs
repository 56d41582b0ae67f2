//! `verify --confirm`: asks the current members whether their log has what a verified document states.
//!
//! Invariant: a confirmation rests on a correct current member, so neither retired keys, nor a quorum of an earlier and
//! smaller epoch, nor a history that a recovery has abandoned yield one.

use anyhow::{Context, bail, ensure};
use stockade_accountability::EvidenceReport;
use stockade_client::Client;
use stockade_types::{DeliverySummary, Digest, EpochChain, Verdict};
use tokio::task::JoinSet;

/// What a document states about the group's log.
#[derive(Debug)]
pub enum Claim {
    Block(DeliverySummary),
    /// The results of the block that delivers `index` have this root.
    Result {
        index: u64,
        summary: DeliverySummary,
        root: Digest,
        rests_on_retired_keys: bool,
    },
    Sanction {
        verdict: Verdict,
        /// The accused is a current member, and the hostile members of the grown group could be all of its accusers.
        may_frame_member: bool,
    },
}

/// Returns whether `report` lists a sanction of the same key, incarnation and class as `expected`. The log may have ordered
/// other evidence for it.
fn lists_sanction(report: &EvidenceReport, expected: &Verdict, epochs: &EpochChain) -> bool {
    let mut sanctions = report.sanctions.iter().chain(&report.ended_demotions);
    sanctions.any(|sanction| {
        sanction.document.verify(epochs).is_ok_and(|Verdict { public_key, incarnation, class, .. }| {
            (public_key, incarnation, class) == (expected.public_key, expected.incarnation, expected.class)
        })
    })
}

async fn confirm_sanction(client: &Client, verdict: &Verdict) -> anyhow::Result<()> {
    let epochs = client.get_epochs();
    let membership = epochs.get_newest();
    let start_call = |replica| {
        let client = client.clone();
        async move {
            serde_json::from_value::<EvidenceReport>(client.get_authenticated_evidence(replica).await.ok()?)
                .ok()
        }
    };
    let mut calls: JoinSet<_> = membership.members.iter().map(start_call).collect();
    let (mut confirmation_count, required_count) = (0, membership.thresholds.one_honest);
    while let Some(report) = calls.join_next().await {
        confirmation_count +=
            usize::from(report?.is_some_and(|report| lists_sanction(&report, verdict, &epochs)));
        if confirmation_count == required_count {
            return Ok(());
        }
    }
    bail!(
        "{confirmation_count} current members list a sanction of class {:?} against replica {}, and {required_count} must",
        verdict.class,
        verdict.replica
    )
}

/// `client` must have confirmed its epochs. It accepts a block that rests on retired keys only from `f + 1` current
/// members, or with a chain of summaries to a closing block.
pub async fn confirm_claim(client: &Client, claim: Claim) -> anyhow::Result<()> {
    match claim {
        Claim::Sanction { verdict, .. } => confirm_sanction(client, &verdict).await,
        Claim::Result { index, summary, root, .. } => {
            let current = client.wait_for_proven_result(index).await?.proof.proof;
            ensure!(
                (current.summary, current.root) == (summary, root),
                "its members prove another result at index {index}"
            );
            Ok(())
        }
        Claim::Block(summary) => {
            let height = summary.height;
            let (_, proof) = client
                .get_block(height)
                .await?
                .with_context(|| format!("its log ends below height {height}"))?;
            ensure!(proof.summaries[0] == summary, "its log has another block at height {height}");
            Ok(())
        }
    }
}
