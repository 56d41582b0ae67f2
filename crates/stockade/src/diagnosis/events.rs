//! The recent events that `f + 1` members have observed, and the latency rises of fewer members.
//!
//! Time: members' clocks differ, so events are matched by their content, and dated by the `f + 1`th newest report.
//! Outages and latency rises must also be simultaneous, because every member has one during a rolling restart.

use std::{cmp::Reverse, collections::BTreeMap, ops::RangeInclusive};

use serde::Serialize;
use stockade_node::{Event, EventKind};
use stockade_types::ReplicaId;

use super::{Views, select_attested};
use crate::output::{escape_text, format_ids};

const MAX_EVENTS: usize = 20;
/// Covers the differences between members' clocks and between their samples of one latency rise.
const MAX_REPORT_SKEW_MS: u64 = 10_000;
/// As many as a correct member keeps. It bounds the quadratic search for simultaneous outages.
const MAX_OUTAGES_PER_MEMBER: usize = 8;

/// One event per observer.
type Reports<'a> = BTreeMap<ReplicaId, &'a Event>;

#[derive(Debug, Serialize)]
pub(super) struct GroupEvent {
    pub kind: EventKind,
    pub member: Option<ReplicaId>,
    pub cause: Option<String>,
    /// When it was last observed.
    pub unix_ms: u64,
    pub witnesses: Vec<ReplicaId>,
    /// The most frequent of the witnesses' messages, or else the one with the heaviest writer or nearest to `unix_ms`, and who gave it.
    pub message: String,
    pub authors: Vec<ReplicaId>,
}

fn format_age(now_ms: u64, unix_ms: u64) -> String {
    let age_s = now_ms.saturating_sub(unix_ms) / 1_000;
    if age_s < 120 { format!("{age_s} s") } else { format!("{} min", age_s / 60) }
}

impl GroupEvent {
    pub fn format_line(&self, now_ms: u64) -> String {
        let (age, witness_count) = (format_age(now_ms, self.unix_ms), self.witnesses.len());
        let source = match self.authors == self.witnesses {
            true => String::new(),
            false => format!("; as stated by {}", format_ids(&self.authors)),
        };
        // The other members may have continued to save messages.
        let scope = match self.kind {
            EventKind::Outage => format!("at members {}, ", format_ids(&self.witnesses)),
            _ => String::new(),
        };
        format!("{age} ago: {scope}{} (seen by {witness_count} members{source})", escape_text(&self.message))
    }
}

/// Returns each member's newest latency rise, unless one of `group_events` has its text, or is that rise at most members.
/// A slow link or a greedy client raises the latency mainly at one member. Only that client's entry replica names it, so
/// a rise with a much heavier writer than at most members is returned even if the group's event has another text.
pub(super) fn list_local_rises(views: &Views, group_events: &[GroupEvent]) -> BTreeMap<ReplicaId, Event> {
    let newest_rises = views.iter().filter_map(|(replica, view)| {
        Some((replica, view.events.iter().rfind(|event| event.kind == EventKind::LatencyRise)?))
    });
    let writer_rates = newest_rises.clone().map(|(_, rise)| rise.parse_writer_rate());
    let median_rate = select_attested(writer_rates, views.len() / 2 + 1).flatten().unwrap_or(0);
    let is_listed = |replica, rise: &Event| {
        let has_heavy_writer = rise.parse_writer_rate().is_some_and(|rate| rate / 2 > median_rate);
        group_events.iter().any(|event| {
            (event.kind, &event.cause) == (rise.kind, &rise.cause)
                && (event.authors.contains(replica)
                    || (2 * event.witnesses.len() > views.len() && !has_heavy_writer))
                && rise.first_unix_ms <= event.unix_ms.saturating_add(MAX_REPORT_SKEW_MS)
        })
    };
    newest_rises
        .filter(|&(replica, rise)| !is_listed(replica, rise))
        .map(|(&replica, rise)| (replica, rise.clone()))
        .collect()
}

/// Omits the rises that have left the status page's charts.
pub(super) fn format_local_rises(rises: &BTreeMap<ReplicaId, Event>, now_ms: u64) -> Vec<String> {
    const MAX_AGE_MS: u64 = 600_000;
    let recent = rises.iter().filter(|(_, rise)| now_ms.saturating_sub(rise.last_unix_ms) <= MAX_AGE_MS);
    let format_rise = |(replica, rise): (_, &Event)| {
        format!(
            "replica {replica}, {} ago: {}",
            format_age(now_ms, rise.last_unix_ms),
            escape_text(&rise.message)
        )
    };
    recent.map(format_rise).collect()
}

/// Returns the newest outages with `cause` that `witness_count` members had at once, at the time when most members had one.
fn find_simultaneous_outages<'a>(
    views: &'a Views,
    cause: &Option<String>,
    witness_count: usize,
) -> Option<Reports<'a>> {
    let mut outages = Vec::<(ReplicaId, &Event, RangeInclusive<u64>)>::new();
    for (&observer, view) in views {
        let to_group_time =
            |unix_ms: u64| unix_ms.saturating_add_signed(view.status.clock_offset_ms.saturating_neg());
        let matching =
            view.events.iter().filter(|event| event.kind == EventKind::Outage && event.cause == *cause);
        outages.extend(matching.rev().take(MAX_OUTAGES_PER_MEMBER).map(|event| {
            (observer, event, to_group_time(event.first_unix_ms)..=to_group_time(event.last_unix_ms))
        }));
    }
    let list_active =
        |time_ms: u64| outages.iter().filter(move |(_, _, interval)| interval.contains(&time_ms));
    let collect_reports = |time_ms| -> Reports {
        list_active(time_ms).map(|&(observer, event, _)| (observer, event)).collect()
    };
    let end_times = outages.iter().map(|(_, _, interval)| *interval.end());
    let end_ms =
        end_times.clone().filter(|&time_ms| collect_reports(time_ms).len() >= witness_count).max()?;
    let start_ms = list_active(end_ms).map(|(_, _, interval)| *interval.start()).max()?;
    end_times
        .filter(|time_ms| (start_ms..=end_ms).contains(time_ms))
        .map(collect_reports)
        .max_by_key(Reports::len)
}

/// Returns the rises around the `witness_count`th newest one. Those at other times have other reasons and other texts.
fn select_simultaneous_rises(mut reports: Reports, witness_count: usize) -> Option<Reports> {
    let unix_ms = select_attested(reports.values().map(|event| event.last_unix_ms), witness_count)?;
    reports.retain(|_, event| {
        event.first_unix_ms.saturating_sub(MAX_REPORT_SKEW_MS) <= unix_ms
            && unix_ms <= event.last_unix_ms.saturating_add(MAX_REPORT_SKEW_MS)
    });
    Some(reports)
}

/// Returns up to [`MAX_EVENTS`], newest first.
pub(super) fn list_group_events(views: &Views, witness_count: usize) -> Vec<GroupEvent> {
    let mut reports = BTreeMap::<_, Reports>::new();
    for (&observer, view) in views {
        for event in &view.events {
            reports.entry((event.kind, event.member, &event.cause)).or_default().insert(observer, event);
        }
    }
    let combine_reports = |((kind, member, cause), reports): ((_, _, &Option<String>), Reports)| {
        let reports = match kind {
            EventKind::Outage if reports.len() >= witness_count => {
                find_simultaneous_outages(views, cause, witness_count)?
            }
            EventKind::LatencyRise => select_simultaneous_rises(reports, witness_count)?,
            _ => reports,
        };
        let unix_ms = select_attested(reports.values().map(|event| event.last_unix_ms), witness_count)?;
        let list_authors = |message: &String| -> Vec<_> {
            reports.iter().filter(|(_, event)| event.message == *message).map(|(&author, _)| author).collect()
        };
        let get_rank = |event: &&&Event| {
            (
                list_authors(&event.message).len(),
                event.parse_writer_rate(),
                Reverse(event.last_unix_ms.abs_diff(unix_ms)),
            )
        };
        let message = &reports.values().max_by_key(get_rank)?.message;
        let (witnesses, authors) = (reports.keys().copied().collect(), list_authors(message));
        Some(GroupEvent {
            kind,
            member,
            cause: cause.clone(),
            unix_ms,
            witnesses,
            message: message.clone(),
            authors,
        })
    };
    let mut events: Vec<_> = reports.into_iter().filter_map(combine_reports).collect();
    // A member can renew its own lateness or silence at will, so those must not displace the rarer kinds.
    let is_renewable =
        |kind| matches!(kind, EventKind::LateMember | EventKind::MissingVotes | EventKind::Flooding);
    events.sort_by_key(|event| (is_renewable(event.kind), Reverse(event.unix_ms)));
    events.truncate(MAX_EVENTS);
    events.sort_by_key(|event| Reverse(event.unix_ms));
    events
}
