//! The text form of a diagnosis.

use std::{collections::BTreeMap, fmt, time::SystemTime};

use stockade_types::Class;

use super::{
    Verdict,
    events::format_local_rises,
    fillers::sum_rates,
    findings::{Dispute, Finding, Sanction},
    group::Diagnosis,
    host_size::list_replicas,
};

use crate::output::format_ids;

fn format_known(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "unknown".into(), |value| value.to_string())
}

impl Diagnosis {
    pub fn format_headline(&self) -> String {
        let mut reasons = self.progress.blockers.clone();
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
            let (voter_count, member_count) = (self.progress.voters.len(), self.member_count);
            let hint = if self.verdict == Verdict::Healthy { "" } else { "; see the findings and notes" };
            reasons.push(format!("{voter_count} of {member_count} members vote{hint}"));
        }
        format!("{}: {}, {}", self.name.escape_debug(), self.verdict, reasons.join("; "))
    }
}

impl fmt::Display for Diagnosis {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, member_count, quorum, complaint_threshold, .. } = self;
        let (height, leader) = (format_known(self.progress.height), format_known(self.progress.leader));
        writeln!(formatter, "{}\nepoch {epoch}, height {height}, leader {leader}", self.format_headline())?;
        match self.progress.blockers.is_empty() {
            true if self.progress.is_progressing.is_none() => writeln!(formatter, "progress: unknown")?,
            true => writeln!(formatter, "progress: yes")?,
            false if self.progress.height.is_none() => {
                writeln!(formatter, "progress: unknown, {}", self.progress.blockers.join("; "))?
            }
            false => writeln!(formatter, "progress: NO, {}", self.progress.blockers.join("; "))?,
        }
        let (spare_votes, voter_count) =
            (format_known(self.progress.spare_vote_count), self.progress.voters.len());
        writeln!(
            formatter,
            "spare votes: {spare_votes} ({voter_count} of {member_count} members vote; a quorum is {quorum})"
        )?;
        write!(formatter, "likely attackers: {}", format_ids(&self.likely_attackers))?;

        let describe_findings = |is_confirmed: bool| -> Vec<_> {
            let findings = self.findings.iter().filter(|finding| finding.is_confirmed == is_confirmed);
            let describe_finding = |Finding { replica, symptom, witnesses, .. }: &Finding| {
                let noun = if witnesses.len() == 1 { "replica" } else { "replicas" };
                format!(
                    "replica {replica} {} (seen by {noun} {})",
                    symptom.get_description(),
                    format_ids(witnesses)
                )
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
            let causes = self.busy_causes.get(replica).map(|causes| format!(" ({})", causes.join(", ")));
            format!(
                "replica {replica} refuses {rate} submissions/s, including retries{}",
                causes.unwrap_or_default()
            )
        });
        let usage = (!self.busy_per_s.is_empty()).then(|| {
            let (total, capacity) = (sum_rates(&self.ordered_bytes_per_s), self.capacity_bytes_per_s);
            format!("the group orders {total} bytes/s, and capacity_bytes_per_s is {capacity}")
        });
        let clients =
            (self.heaviest_writers.iter().map(|load| load.format_line("writes", &self.busy_causes)))
                .chain(self.heaviest_readers.iter().map(|load| load.format_line("reads", &self.busy_causes)));
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        for (heading, lines) in [
            ("Confirmed by f + 1 members", describe_findings(true)),
            ("Using up the capacity, with filler or with their clients' load", fillers.collect()),
            ("At capacity", refusals.chain(usage).collect()),
            ("Heaviest clients, by each member's own claim", clients.collect()),
            ("Hosts that are too small for the parameters and the load", self.sizing_advice.clone()),
            ("Retention", Vec::from_iter(self.pruning_advice.clone())),
            ("Leader order", Vec::from_iter(self.leader_advice.clone())),
            ("Leader deadline", Vec::from_iter(self.round_trip_advice.clone())),
            ("Sanctions", sanctions.collect()),
            ("Unconfirmed; the witnesses may be at fault", describe_findings(false)),
            ("Open complaints; either side may be at fault", disputes.collect()),
            ("Recent events", self.events.iter().map(|event| event.format_line(now_ms)).collect()),
            (
                "Latency rises at single members, by their own claim",
                format_local_rises(&self.local_latency_rises, now_ms),
            ),
            ("Notes", notes.collect()),
        ] {
            if !lines.is_empty() {
                write!(formatter, "\n\n{heading}:\n  {}", lines.join("\n  "))?;
            }
        }
        Ok(())
    }
}
