//! `doctor`: compares two rounds of views, and reports what blocks progress and who misbehaves.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::ensure;
use serde::Serialize;
use stockade_accountability::{MemberState, SanctionSummary};
use stockade_client::{Client, ClientConfig};
use stockade_replica::{PeerStatus, Role};
use stockade_types::{Class, Membership, ReplicaId};

use super::{
    Causes, REQUEST_TIMEOUT, Verdict, View, Views, collect_views, escape_text,
    fillers::{list_fillers, measure_busy_rates, measure_ordered_rates, sum_rates},
    format_ids,
    host_size::{SmallHost, list_advice, list_replicas, list_small_hosts},
    select_agreed, select_attested,
};
use crate::{
    client::{TlsOptions, parse_seconds, query_groups},
    options::GroupsOption,
    output::OutputFormat,
};

/// Fewer dropped, delayed or rejected frames in one interval occur after a pause or a reconnect.
const MIN_FLOOD_FRAMES: u64 = 20;
/// Fewer stalled requests in one interval occur on a lossy link.
const MIN_STALLS: u64 = 2;

/// An idle group makes one block per second, so a shorter observation does not show a stall.
const MIN_STALL_DURATION: Duration = Duration::from_secs(3);
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Report what blocks progress, how many votes are spare, and which members are likely attackers
///
/// Asks every member twice and compares their views. A finding about a member is confirmed only if f + 1 other members
/// report it. Exits with status 1 if a group cannot save messages.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade doctor --group groups/*.toml")]
pub struct DoctorArguments {
    #[command(flatten)]
    groups: GroupsOption,
    /// Time between the two rounds; without a new block, the second is repeated until 3 s have passed
    #[arg(long, value_name = "S", default_value = "3", value_parser = parse_seconds)]
    interval_s: Duration,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    tls: TlsOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Symptom {
    Silent,
    NotVoting,
    ProtocolViolation,
    Flooding,
    Withholding,
}

impl Symptom {
    const ALL: [Self; 5] =
        [Self::Silent, Self::NotVoting, Self::ProtocolViolation, Self::Flooding, Self::Withholding];

    fn get_description(self) -> &'static str {
        match self {
            Self::Silent => "is silent",
            Self::NotVoting => "is connected but does not vote",
            Self::ProtocolViolation => "violated the protocol",
            Self::Flooding => "exceeds its quota or sends frames that are rejected",
            Self::Withholding => "stalls requests",
        }
    }

    /// Returns whether one member's two views show the symptom in `replica`.
    fn is_observed(self, before: Option<&View>, after: &View, replica: ReplicaId) -> bool {
        let Some(peer) = after.find_peer(replica) else { return false };
        let get_increase = |read: &dyn Fn(&View, &PeerStatus) -> u64| {
            let previous = before.and_then(|view| Some(read(view, view.find_peer(replica)?)));
            previous.map_or(0, |previous| read(after, peer).saturating_sub(previous))
        };
        match self {
            Self::Silent => peer.is_silent(),
            // A member that does not vote itself cannot tell whether the others could.
            Self::NotVoting => after.status.role == Role::Voter && !peer.is_silent() && !peer.is_voting(),
            Self::ProtocolViolation => peer.has_violated_protocol,
            Self::Flooding => {
                let count_excess = |view: &View, peer: &PeerStatus| {
                    let link = view.get_link(replica);
                    link.quota_drop_count
                        .saturating_add(link.read_pause_count)
                        .saturating_add(peer.rejected_frame_count)
                };
                get_increase(&count_excess) >= MIN_FLOOD_FRAMES
            }
            Self::Withholding => {
                let request_count = get_increase(&|_, peer| peer.request_count);
                !peer.is_silent()
                    && get_increase(&|_, peer| peer.stalled_request_count)
                        >= MIN_STALLS.max(request_count / 2)
            }
        }
    }
}

#[derive(Debug, Serialize)]
pub(super) struct Finding {
    pub replica: ReplicaId,
    pub symptom: Symptom,
    pub witnesses: Vec<ReplicaId>,
    pub is_confirmed: bool,
}

#[derive(Debug, Serialize)]
pub(super) struct Sanction {
    replica: ReplicaId,
    state: MemberState,
    class: Class,
    reason: String,
}

/// Complaints in the log that have not led to a sanction. They do not show which side is at fault.
#[derive(Debug, Serialize)]
pub(super) struct Dispute {
    pub accused: ReplicaId,
    pub accusers: Vec<ReplicaId>,
}

#[derive(Debug, Serialize)]
pub(super) struct Diagnosis {
    name: String,
    pub verdict: Verdict,
    /// Why members say that they cannot save a message.
    causes: Causes,
    epoch: u64,
    member_count: usize,
    quorum: usize,
    complaint_threshold: usize,
    /// `None`, like `leader` and `spare_vote_count`, if fewer than `f + 1` members answer or agree.
    pub height: Option<u64>,
    leader: Option<ReplicaId>,
    pub is_progressing: bool,
    voters: Vec<ReplicaId>,
    pub spare_vote_count: Option<i64>,
    /// Empty if the group makes progress and has a quorum.
    pub blockers: Vec<String>,
    pub likely_attackers: Vec<ReplicaId>,
    /// Members whose lanes use up the capacity, with filler or with their clients' load.
    pub likely_fillers: Vec<ReplicaId>,
    ordered_bytes_per_s: BTreeMap<ReplicaId, u64>,
    /// What ready members say they refuse as busy, including retries.
    pub busy_per_s: BTreeMap<ReplicaId, u64>,
    capacity_bytes_per_s: u64,
    /// Members whose event loops are rarely idle, by their own claim, and what to change.
    pub small_hosts: Vec<SmallHost>,
    pub sizing_advice: Vec<String>,
    pub findings: Vec<Finding>,
    sanctions: Vec<Sanction>,
    pub disputes: Vec<Dispute>,
    /// What members say about themselves, and why some gave no answer.
    notes: BTreeMap<ReplicaId, String>,
}

fn list_findings(membership: &Membership, before: &Views, after: &Views) -> Vec<Finding> {
    let pairs = membership.members.iter().flat_map(|replica| Symptom::ALL.map(|symptom| (replica, symptom)));
    let findings = pairs.map(|(replica, symptom)| {
        let witnesses: Vec<_> = (after.iter())
            .filter(|&(id, view)| *id != replica && symptom.is_observed(before.get(id), view, replica))
            .map(|entry| *entry.0)
            .collect();
        Finding {
            replica,
            symptom,
            is_confirmed: witnesses.len() >= membership.thresholds.one_honest,
            witnesses,
        }
    });
    findings.filter(|finding| !finding.witnesses.is_empty()).collect()
}

fn list_sanctions(views: &Views, witness_count: usize) -> Vec<Sanction> {
    let claims = views.values().flat_map(|view| &view.sanctions);
    let subjects: BTreeSet<_> = claims.map(|sanction| (sanction.replica, sanction.class)).collect();
    let sanctions = subjects.into_iter().filter_map(|(replica, class)| {
        let claims = views.values().filter_map(|view| {
            let sanction = view
                .sanctions
                .iter()
                .find(|sanction| (sanction.replica, sanction.class) == (replica, class))?;
            Some((view.find_state(replica)?, sanction))
        });
        let (state, sanction) = select_agreed(claims, witness_count)?;
        Some(Sanction { replica, state, class, reason: escape_text(&sanction.reason) })
    });
    sanctions.collect()
}

fn list_disputes(membership: &Membership, views: &Views) -> Vec<Dispute> {
    let disputes = membership.members.iter().map(|accused| {
        let list_accusers = |view: &View| -> BTreeSet<_> {
            let tallies = view.complaints.iter().filter(|tally| {
                let is_sanctioned =
                    |sanction: &SanctionSummary| (sanction.replica, sanction.class) == (accused, tally.class);
                // The complaints behind a lane limit stay in the tally, since their expiry ends it.
                tally.accused == accused
                    && !(tally.class == Class::Service && view.sanctions.iter().any(is_sanctioned))
            });
            tallies.flat_map(|tally| tally.accusers.iter().copied()).collect()
        };
        let claims: Vec<_> = views.values().map(list_accusers).collect();
        let is_attested = |accuser: &ReplicaId| {
            claims.iter().filter(|claim| claim.contains(accuser)).count() >= membership.thresholds.one_honest
        };
        Dispute { accused, accusers: membership.members.iter().filter(is_attested).collect() }
    });
    disputes.filter(|dispute| !dispute.accusers.is_empty()).collect()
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

pub(super) fn diagnose_group(membership: &Membership, before: &Views, after: &Views) -> Diagnosis {
    let (thresholds, witness_count) = (membership.thresholds, membership.thresholds.one_honest);
    let height = select_attested(after.values().map(|view| view.status.height), witness_count);
    let has_advanced = |(id, view): &(&ReplicaId, &View)| {
        before.get(id).is_some_and(|old| view.status.height > old.status.height)
    };
    let is_progressing = after.iter().filter(has_advanced).count() >= witness_count;
    let leader = select_agreed(after.values().map(|view| view.status.leader), witness_count);
    let (findings, sanctions) =
        (list_findings(membership, before, after), list_sanctions(after, witness_count));
    let is_voting = |replica: &ReplicaId| {
        let supporters = after.iter().filter(|&(id, view)| match id == replica {
            true => view.status.role == Role::Voter,
            false => view.find_peer(*replica).is_some_and(PeerStatus::is_voting),
        });
        // The others tolerate many blocks without a vote, but the member knows at once that it cannot sign.
        let problem = after.get(replica).and_then(|view| view.problem.as_ref());
        supporters.count() >= witness_count
            && problem.is_none_or(|problem| problem.cause != stockade_node::Cause::SyncStalled)
    };
    let (voters, absent): (Vec<_>, Vec<_>) = membership.members.iter().partition(is_voting);
    let spare_vote_count = height.map(|_| voters.len() as i64 - thresholds.quorum as i64);

    let observers: Vec<_> =
        after.iter().filter(|(_, view)| view.status.role == Role::Observer).map(|(&id, _)| id).collect();
    let mut blockers = Vec::new();
    if height.is_none() {
        blockers.push(format!("{} members answer, but a diagnosis needs {witness_count}", after.len()));
    } else if observers.len() > thresholds.member_count - thresholds.quorum && !is_progressing {
        blockers.push(format!(
            "members {} have no usable signing state or key, and the others are too few to let them rejoin; restore \
             their original data directories, or run `stockade recovery plan`",
            format_ids(&observers)
        ));
    } else if voters.len() < thresholds.quorum {
        let (voter_count, quorum, absent) = (voters.len(), thresholds.quorum, format_ids(&absent));
        blockers.push(format!(
            "{voter_count} members vote, but a quorum is {quorum}; votes are missing from {absent}"
        ));
    } else if !is_progressing {
        let suspicions =
            after.values().filter_map(|view| Some((view.status.leader, view.status.suspicion.as_ref()?)));
        blockers.push(match select_agreed(suspicions, witness_count) {
            Some((leader, reason)) => format!("members suspect leader {leader}: {}", escape_text(reason)),
            None => {
                "a quorum is connected, but no block became final; see the members' notes and links".into()
            }
        });
    }

    // Empty blocks continue while disks are full, so the height does not show this.
    let low_on_space: Vec<_> =
        after.iter().filter(|entry| entry.1.is_space_low).map(|entry| *entry.0).collect();
    if low_on_space.len() >= witness_count {
        blockers
            .push(format!("members {} are low on disk space and refuse messages", format_ids(&low_on_space)));
    }

    let mut causes = Causes::default();
    for replica in membership.members.iter() {
        match after.get(&replica) {
            Some(view) => causes.record_problem(replica, view.problem.as_ref()),
            None => causes.record_missing_answer(replica),
        }
    }
    let ready_count = after.values().filter(|view| view.status.is_ready).count();
    let own_verdict = Verdict::from_counts(thresholds, after.len(), ready_count);
    if own_verdict == Verdict::Stalled && blockers.is_empty() {
        blockers.push(format!("{ready_count} of {} members accept messages", thresholds.member_count));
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
    let notes =
        after.iter().filter_map(|(&id, view)| Some((id, describe_own_state(view, height.unwrap_or(0))?)));
    let has_warning = |view: &View| !view.warnings.is_empty() || view.damaged_block_count > 0;
    let ordered_bytes_per_s = measure_ordered_rates(membership, before, after);
    let likely_fillers = list_fillers(membership, &ordered_bytes_per_s);
    let busy_per_s = measure_busy_rates(before, after);
    let small_hosts = list_small_hosts(membership, after, height.unwrap_or(0));
    let total_bytes_per_s = sum_rates(&ordered_bytes_per_s);
    let is_degraded = !absent.is_empty()
        || !likely_fillers.is_empty()
        || !small_hosts.is_empty()
        || !busy_per_s.is_empty()
        || !sanctions.is_empty()
        || findings.iter().any(|finding| finding.is_confirmed)
        || after.values().any(has_warning);
    Diagnosis {
        verdict: match own_verdict {
            Verdict::Healthy | Verdict::Degraded if !blockers.is_empty() => Verdict::Stalled,
            Verdict::Healthy if is_degraded => Verdict::Degraded,
            verdict => verdict,
        },
        causes,
        likely_fillers,
        ordered_bytes_per_s,
        sizing_advice: list_advice(membership, &small_hosts, total_bytes_per_s),
        small_hosts,
        busy_per_s,
        capacity_bytes_per_s: membership.epoch.parameters.capacity_bytes_per_s,
        name: membership.epoch.name.clone(),
        epoch: membership.epoch.number,
        member_count: thresholds.member_count,
        quorum: thresholds.quorum,
        complaint_threshold: thresholds.complaint,
        likely_attackers: misbehaving.chain(sanctioned).collect::<BTreeSet<_>>().into_iter().collect(),
        disputes: list_disputes(membership, after),
        notes: notes.collect(),
        height,
        leader,
        is_progressing,
        voters,
        spare_vote_count,
        blockers,
        findings,
        sanctions,
    }
}

fn format_known(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "unknown".into(), |value| value.to_string())
}

impl Diagnosis {
    fn format_headline(&self) -> String {
        let mut reasons = self.blockers.clone();
        reasons.extend((!self.causes.is_empty()).then(|| self.causes.to_string()));
        if !self.likely_attackers.is_empty() {
            reasons.push(format!("likely attackers {}", format_ids(&self.likely_attackers)));
        }
        if !self.likely_fillers.is_empty() {
            reasons.push(format!("likely fillers {}", format_ids(&self.likely_fillers)));
        }
        if !self.busy_per_s.is_empty() {
            let replicas: Vec<_> = self.busy_per_s.keys().copied().collect();
            reasons.push(format!("busy replies at {}", format_ids(&replicas)));
        }
        if !self.small_hosts.is_empty() {
            reasons.push(format!("hosts too small at {}", format_ids(&list_replicas(&self.small_hosts))));
        }
        if reasons.is_empty() {
            let (voter_count, member_count) = (self.voters.len(), self.member_count);
            let hint = if self.verdict == Verdict::Healthy { "" } else { "; see the findings and notes" };
            reasons.push(format!("{voter_count} of {member_count} members vote{hint}"));
        }
        format!("{}: {}, {}", self.name.escape_debug(), self.verdict, reasons.join("; "))
    }
}

impl fmt::Display for Diagnosis {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, member_count, quorum, complaint_threshold, .. } = self;
        let (height, leader) = (format_known(self.height), format_known(self.leader));
        writeln!(formatter, "{}\nepoch {epoch}, height {height}, leader {leader}", self.format_headline())?;
        match self.blockers.is_empty() {
            true => writeln!(formatter, "progress: yes")?,
            false => writeln!(formatter, "progress: NO, {}", self.blockers.join("; "))?,
        }
        let (spare_votes, voter_count) = (format_known(self.spare_vote_count), self.voters.len());
        writeln!(
            formatter,
            "spare votes: {spare_votes} ({voter_count} of {member_count} members vote; a quorum is {quorum})"
        )?;
        write!(formatter, "likely attackers: {}", format_ids(&self.likely_attackers))?;

        let describe_findings = |is_confirmed: bool| -> Vec<_> {
            let findings = self.findings.iter().filter(|finding| finding.is_confirmed == is_confirmed);
            let describe_finding = |Finding { replica, symptom, witnesses, .. }: &Finding| {
                format!("replica {replica} {} (seen by {})", symptom.get_description(), format_ids(witnesses))
            };
            findings.map(describe_finding).collect()
        };
        let sanctions = self.sanctions.iter().map(|Sanction { replica, state, class, reason }| match class {
            Class::Service => format!(
                "replica {replica} is limited to a minimal share: {reason}; it is hostile, or its service admits what \
                 the others' reject"
            ),
            _ => format!("replica {replica} is {}: {reason}", format!("{state:?}").to_lowercase()),
        });
        let disputes = self.disputes.iter().map(|Dispute { accused, accusers }| {
            format!(
                "replica {accused} is accused by {}; a sanction needs {complaint_threshold} of one class",
                format_ids(accusers)
            )
        });
        let mut authors = BTreeMap::<_, Vec<_>>::new();
        self.notes.iter().for_each(|(&replica, note)| authors.entry(note).or_default().push(replica));
        let notes = authors.iter().map(|(note, replicas)| match replicas[..] {
            [replica] => format!("replica {replica} {note}"),
            _ => format!("each of replicas {} {note}", format_ids(replicas)),
        });
        let fillers = (self.likely_fillers.iter())
            .map(|replica| format!("replica {replica} orders {} bytes/s", self.ordered_bytes_per_s[replica]));
        let refusals = (self.busy_per_s.iter()).map(|(replica, rate)| {
            format!("replica {replica} refuses {rate} submissions/s, including retries")
        });
        let usage = (!self.busy_per_s.is_empty()).then(|| {
            let (total, capacity) = (sum_rates(&self.ordered_bytes_per_s), self.capacity_bytes_per_s);
            format!("the group orders {total} bytes/s, and capacity_bytes_per_s is {capacity}")
        });
        for (heading, lines) in [
            ("Confirmed by f + 1 members", describe_findings(true)),
            ("Using up the capacity, with filler or with their clients' load", fillers.collect()),
            ("At capacity", refusals.chain(usage).collect()),
            ("Hosts that are too small for the parameters and the load", self.sizing_advice.clone()),
            ("Sanctions", sanctions.collect()),
            ("Unconfirmed; the witnesses may be at fault", describe_findings(false)),
            ("Open complaints; either side may be at fault", disputes.collect()),
            ("Notes", notes.collect()),
        ] {
            if !lines.is_empty() {
                write!(formatter, "\n\n{heading}:\n  {}", lines.join("\n  "))?;
            }
        }
        Ok(())
    }
}

async fn examine_group(client: Client, interval: Duration) -> Diagnosis {
    let (before, _) = collect_views(&client).await;
    let started_at = Instant::now();
    tokio::time::sleep(interval).await;
    loop {
        let is_last_round = started_at.elapsed() >= MIN_STALL_DURATION;
        let (after, errors) = collect_views(&client).await;
        let mut diagnosis = diagnose_group(client.get_epochs().get_newest(), &before, &after);
        if diagnosis.is_progressing || is_last_round {
            diagnosis.notes.extend(errors.into_iter().map(|(id, error)| {
                (id, format!("gave no answer: {}", error.trim_start_matches(&format!("replica {id}: "))))
            }));
            return diagnosis;
        }
        tokio::time::sleep(PROGRESS_POLL_INTERVAL).await;
    }
}

pub async fn run_doctor(arguments: DoctorArguments) -> anyhow::Result<()> {
    let config = ClientConfig { request_timeout: REQUEST_TIMEOUT, ..arguments.tls.to_client_config()? };
    let examine = |_: PathBuf, client| examine_group(client, arguments.interval_s);
    let diagnoses = query_groups(&arguments.groups.groups, &config, examine).await?;
    for diagnosis in &diagnoses {
        // In a list of groups, only those that need attention get more than a line.
        let text = match (diagnoses.len(), diagnosis.verdict) {
            (1, _) => diagnosis.to_string(),
            (_, Verdict::Healthy) => diagnosis.format_headline(),
            _ => diagnosis.to_string().replace("\n\n", "\n").replace('\n', "\n  "),
        };
        arguments.format.print_result(diagnosis, text)?;
    }
    let blocked = diagnoses.iter().filter(|diagnosis| !diagnosis.blockers.is_empty());
    let headlines: Vec<_> = blocked.map(Diagnosis::format_headline).collect();
    ensure!(headlines.is_empty(), "{}", headlines.join("\n"));
    Ok(())
}
