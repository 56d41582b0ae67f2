//! Combines two rounds of views into the diagnosis of one group.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use stockade_replica::Role;
use stockade_types::{Membership, ReplicaId, Thresholds};

use super::{
    Causes, Verdict, View, Views,
    clients::{GroupClientLoad, list_busy_causes, list_heaviest},
    events::{GroupEvent, list_group_events, list_local_rises},
    fillers::{list_fillers, measure_busy_rates, measure_ordered_rates, sum_rates},
    findings::{Dispute, Finding, Sanction, Symptom, list_disputes, list_findings, list_sanctions},
    host_size::{SmallHost, list_advice, list_small_hosts},
    leader_order::{find_leader_advice, find_round_trip_advice},
    progress::Progress,
};

use crate::output::{escape_text, format_ids};

#[derive(Debug, Serialize)]
pub(super) struct Diagnosis {
    pub name: String,
    pub verdict: Verdict,
    /// Why members say that they cannot save a message.
    pub causes: Causes,
    pub epoch: u64,
    pub member_count: usize,
    pub quorum: usize,
    pub complaint_threshold: usize,
    #[serde(flatten)]
    pub progress: Progress,
    pub likely_attackers: Vec<ReplicaId>,
    /// Members whose lanes use up the capacity, with filler or with their clients' load.
    pub likely_fillers: Vec<ReplicaId>,
    pub ordered_bytes_per_s: BTreeMap<ReplicaId, u64>,
    /// What ready members say they refuse as busy, including retries.
    pub busy_per_s: BTreeMap<ReplicaId, u64>,
    /// The limits behind those refusals, and behind those of the heaviest writers.
    pub busy_causes: BTreeMap<ReplicaId, Vec<String>>,
    pub heaviest_writers: Vec<GroupClientLoad>,
    pub heaviest_readers: Vec<GroupClientLoad>,
    pub capacity_bytes_per_s: u64,
    /// Members whose event loops are rarely idle, by their own claim, and what to change.
    pub small_hosts: Vec<SmallHost>,
    pub sizing_advice: Vec<String>,
    /// Set if `f` outages would stop the pruning.
    pub pruning_advice: Option<String>,
    /// Set if another leader would lower the latency by over a tenth.
    pub leader_advice: Option<String>,
    /// Set if distant members may explain why the last leader was replaced.
    pub round_trip_advice: Option<String>,
    /// Newest first.
    pub events: Vec<GroupEvent>,
    /// Each member's newest latency rise that is not in `events`, by its own claim.
    pub local_latency_rises: BTreeMap<ReplicaId, stockade_node::Event>,
    pub findings: Vec<Finding>,
    pub sanctions: Vec<Sanction>,
    pub disputes: Vec<Dispute>,
    /// What members say about themselves, and why some gave no answer.
    pub notes: BTreeMap<ReplicaId, String>,
}

fn describe_own_state(view: &View, group_height: u64) -> Option<String> {
    let status = &view.status;
    let is_new =
        |warning: &&String| view.problem.as_ref().is_none_or(|problem| !problem.message.contains(*warning));
    let warnings: Vec<_> = view.warnings.iter().filter(is_new).cloned().collect();
    let notes = [
        view.problem.as_ref().map(|problem| {
            format!("is not ready ({}): {}", problem.cause.get_name(), escape_text(&problem.message))
        }),
        (status.role == Role::Recovering).then(|| "waits for a quorum to confirm its signing state".into()),
        (status.role == Role::Observer).then(|| "follows the log without voting".into()),
        (!status.is_ready && status.height < group_height)
            .then(|| format!("is {} blocks behind", group_height - status.height)),
        (!warnings.is_empty()).then(|| format!("warns: {}", escape_text(&warnings.join("; ")))),
        status
            .suspicion
            .as_ref()
            .map(|reason| format!("suspects leader {}: {}", status.leader, escape_text(reason))),
    ];
    Some(notes.into_iter().flatten().collect::<Vec<_>>().join("; ")).filter(|note| !note.is_empty())
}

/// A member that gives no answer is assumed to take snapshots.
fn find_pruning_advice(membership: &Membership, views: &Views) -> Option<String> {
    let Thresholds { member_count, max_faulty, .. } = membership.thresholds;
    let others = views.iter().filter(|(_, view)| view.effective_interval_blocks.is_none());
    let others: Vec<_> = others.map(|(&replica, _)| replica).collect();
    let (writer_count, required_count) = (member_count.saturating_sub(others.len()), 2 * max_faulty + 1);
    let remedy = match views.values().any(|view| view.has_service) {
        true => "run the service on",
        false => "set snapshots.interval_blocks at",
    };
    (views.values().any(|view| view.retention_s.is_some()) && writer_count < required_count).then(|| {
        format!(
            "{writer_count} members take snapshots, but pruning needs {required_count} to continue while {max_faulty} are down; \
             {remedy} {} of members {}",
            required_count - writer_count,
            format_ids(&others)
        )
    })
}

pub(super) fn diagnose_group(membership: &Membership, before: &Views, after: &Views) -> Diagnosis {
    let (thresholds, mut progress) = (membership.thresholds, Progress::from_views(membership, before, after));
    let (findings, sanctions) =
        (list_findings(membership, before, after), list_sanctions(after, thresholds.one_honest));
    let height = progress.height.unwrap_or(0);
    let mut causes = Causes::default();
    for replica in membership.members.iter() {
        match after.get(&replica) {
            Some(view) => causes.record_problem(replica, view.problem.as_ref()),
            None => causes.record_missing_answer(replica),
        }
    }
    let ready_count = after.values().filter(|view| view.status.is_ready).count();
    let own_verdict = Verdict::from_counts(thresholds, after.len(), ready_count);
    if own_verdict == Verdict::Stalled && progress.blockers.is_empty() {
        progress
            .blockers
            .push(format!("{ready_count} of {} members accept messages", thresholds.member_count));
    }

    // A crash or a slow machine also causes the other symptoms, and an honest relay of a withheld lane stalls too.
    let misbehaving = (findings.iter())
        .filter(|finding| {
            finding.is_confirmed && matches!(finding.symptom, Symptom::ProtocolViolation | Symptom::Flooding)
        })
        .map(|finding| finding.replica);
    let sanctioned = sanctions
        .iter()
        .filter(|sanction| sanction.reason != "missing_votes")
        .map(|sanction| sanction.replica);
    let notes = after.iter().filter_map(|(&id, view)| Some((id, describe_own_state(view, height)?)));
    let has_warning = |view: &View| !view.warnings.is_empty() || view.damaged_block_count > 0;
    let ordered_bytes_per_s = measure_ordered_rates(membership, before, after);
    let likely_fillers = list_fillers(membership, &ordered_bytes_per_s, after);
    let busy_per_s = measure_busy_rates(before, after);
    let small_hosts = list_small_hosts(membership, after, height);
    let total_bytes_per_s = sum_rates(&ordered_bytes_per_s);
    let is_degraded = progress.spare_vote_count != Some((thresholds.member_count - thresholds.quorum) as i64)
        || progress.is_progressing.is_none()
        || !likely_fillers.is_empty()
        || !small_hosts.is_empty()
        || !busy_per_s.is_empty()
        || !sanctions.is_empty()
        || findings.iter().any(|finding| finding.is_confirmed)
        || after.values().any(has_warning);
    let events = list_group_events(after, thresholds.one_honest);
    Diagnosis {
        verdict: match own_verdict {
            Verdict::Healthy | Verdict::Degraded if !progress.blockers.is_empty() => Verdict::Stalled,
            Verdict::Healthy if is_degraded => Verdict::Degraded,
            verdict => verdict,
        },
        causes,
        likely_fillers,
        ordered_bytes_per_s,
        sizing_advice: list_advice(membership, &small_hosts, total_bytes_per_s),
        small_hosts,
        pruning_advice: find_pruning_advice(membership, after),
        leader_advice: progress.leader.and_then(|leader| find_leader_advice(membership, after, leader)),
        round_trip_advice: find_round_trip_advice(membership, after),
        local_latency_rises: list_local_rises(after, &events),
        events,
        busy_per_s,
        busy_causes: list_busy_causes(before, after),
        heaviest_writers: list_heaviest(after, |clients| &clients.heaviest_writers),
        heaviest_readers: list_heaviest(after, |clients| &clients.heaviest_readers),
        capacity_bytes_per_s: membership.epoch.parameters.capacity_bytes_per_s,
        name: membership.epoch.name.clone(),
        epoch: membership.epoch.number,
        member_count: thresholds.member_count,
        quorum: thresholds.quorum,
        complaint_threshold: thresholds.complaint,
        likely_attackers: misbehaving.chain(sanctioned).collect::<BTreeSet<_>>().into_iter().collect(),
        disputes: list_disputes(membership, after),
        notes: notes.collect(),
        progress,
        findings,
        sanctions,
    }
}
