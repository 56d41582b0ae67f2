//! Turns a replica's `--timeline` file and its clients' outcomes into the samples that `summarize_timeline.py` reads.

use std::{collections::BTreeMap, fs};

use anyhow::Context;
use serde::Deserialize;
use stockade_replica::TimelineStep;

use super::{Timeline, group::Group, lock, timed_message::TimedMessage};
use crate::measurements::{BlockSample, MessageSample, ReplicaSamples};

const TIMELINE_FILE_NAME: &str = "timeline.jsonl";
const TICKS_PER_S: f64 = 10_000.0;
/// A fleet samples fewer blocks per host, so that its measurements stay small enough to collect.
const HOSTS_PER_HEIGHT_STRIDE: usize = 250;

#[derive(Deserialize)]
struct Line {
    /// Unix time in microseconds.
    timestamp: String,
    step: TimelineStep,
    number: u64,
    #[serde(default)]
    leader: usize,
    #[serde(default)]
    sequence: u64,
}

/// The first time of each step and number, with the line.
struct Steps(BTreeMap<(TimelineStep, u64), (i64, Line)>);

fn to_ticks(time_s: f64) -> i64 {
    (time_s * TICKS_PER_S).round() as i64
}

impl Steps {
    fn parse(text: &str, start_unix_ms: u64) -> anyhow::Result<Self> {
        let mut steps = BTreeMap::new();
        // A running or killed replica leaves a partial line.
        for line in text.lines().filter_map(|line| serde_json::from_str::<Line>(line).ok()) {
            let time_us = line.timestamp.parse::<i64>()? - 1000 * start_unix_ms as i64;
            steps.entry((line.step, line.number)).or_insert((to_ticks(time_us as f64 / 1e6), line));
        }
        Ok(Self(steps))
    }

    /// Returns the time of `step` at the lowest height from `height` on.
    fn find_time(&self, step: TimelineStep, height: u64) -> Option<i64> {
        self.0.range((step, height)..=(step, u64::MAX)).next().map(|(_, (time, _))| *time)
    }

    fn get_proposal(&self, height: u64) -> Option<&(i64, Line)> {
        self.0.get(&(TimelineStep::Proposal, height))
    }

    fn create_block_sample(&self, height: u64) -> Option<BlockSample> {
        use TimelineStep::{Body, CommitSent, CommitSigned, Final, Prepare};
        let (proposed_at, line) = self.get_proposal(height)?;
        let times = [
            self.find_time(Prepare, height),
            self.0.get(&(Body, height)).map(|(time, _)| *time),
            self.find_time(CommitSigned, height),
            self.find_time(CommitSent, height),
            self.find_time(Final, height),
        ];
        Some(BlockSample(height, line.leader, *proposed_at, times.map(|time| Some(time? - proposed_at))))
    }

    /// Returns when the first of the block's own batches that can hold a message of `submitted_at` was sealed.
    fn find_seal_time(&self, height: u64, submitted_at: i64) -> Option<i64> {
        let get_sequence = |height| self.get_proposal(height).map(|(_, line)| line.sequence);
        (get_sequence(height.checked_sub(1)?)? + 1..=get_sequence(height)?)
            .filter_map(|sequence| self.0.get(&(TimelineStep::Seal, sequence)).map(|(time, _)| *time))
            .find(|&sealed_at| sealed_at >= submitted_at)
    }

    fn create_message_sample(&self, message: &TimedMessage) -> MessageSample {
        let (scheduled_at, submitted_at) = (to_ticks(message.scheduled_s), to_ticks(message.submitted_s));
        let sealed_at =
            self.find_seal_time(message.height, submitted_at).filter(|_| message.responder == message.entry);
        MessageSample(
            message.height,
            scheduled_at,
            submitted_at - scheduled_at,
            sealed_at.map(|time| time - scheduled_at),
            to_ticks(message.completed_s) - scheduled_at,
        )
    }
}

pub(super) fn start_sampling(group: &Group) {
    if group.run.options.has_timeline {
        lock(&group.load).timed_messages = Some(Vec::new());
        for replica in group.iter_honest_replicas() {
            replica.push_arguments(["--timeline".into(), replica.directory.join(TIMELINE_FILE_NAME).into()]);
        }
    }
}

pub(super) fn collect_samples(group: &Group, timeline: Timeline) -> anyhow::Result<()> {
    let Some(messages) = lock(&group.load).timed_messages.take() else { return Ok(()) };
    let host_count = group.run.options.fleet.as_ref().map_or(1, |fleet| fleet.inventory.hosts.len());
    let height_stride = host_count.div_ceil(HOSTS_PER_HEIGHT_STRIDE) as u64;
    let load_ticks = 0..to_ticks(group.run.scenario.duration_s);
    for replica in group.iter_honest_replicas() {
        let path = replica.directory.join(TIMELINE_FILE_NAME);
        let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let steps = Steps::parse(&text, timeline.start_unix_ms)?;
        let blocks = (steps.0.keys())
            .filter(|(step, height)| *step == TimelineStep::Proposal && height.is_multiple_of(height_stride))
            .filter_map(|&(_, height)| steps.create_block_sample(height))
            .filter(|sample| load_ticks.contains(&sample.2));
        let messages = (messages.iter())
            .filter(|message| message.entry == replica.id && message.height.is_multiple_of(height_stride))
            .map(|message| steps.create_message_sample(message));
        let samples = ReplicaSamples {
            regions: group.placement.layout.locations.iter().map(|(region, _)| region.clone()).collect(),
            blocks: blocks.collect(),
            messages: messages.collect(),
        };
        group.update_replica(replica.id, |measured| measured.samples = Some(samples));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use stockade_types::ReplicaId;

    use super::*;

    const LINES: &str = r#"{"timestamp":"1000000","step":"Proposal","number":7,"leader":2,"sequence":3}
{"timestamp":"1010000","step":"Seal","number":4}
{"timestamp":"1020000","step":"Seal","number":5}
{"timestamp":"1100000","step":"Proposal","number":8,"leader":2,"sequence":5}
{"timestamp":"1101000","step":"Prepare","number":8}
{"timestamp":"1160000","step":"Body","number":9}
{"timestamp":"1170000","step":"CommitSigned","number":9}
{"timestamp":"1200000","step":"Final","number":8}
{"timestamp":"12"#;

    #[test]
    fn counts_a_vote_but_no_body_for_the_lower_heights() {
        let sample = Steps::parse(LINES, 1000).unwrap().create_block_sample(8).unwrap();
        assert_eq!(sample, BlockSample(8, 2, 1000, [Some(10), None, Some(700), None, Some(1000)]));
    }

    #[test]
    fn finds_the_batch_of_a_message_unless_another_replica_saved_it() {
        let (steps, entry) = (Steps::parse(LINES, 1000).unwrap(), ReplicaId::from_index(0));
        for (responder, expected) in [(entry, Some(60)), (ReplicaId::from_index(1), None)] {
            let (scheduled_s, submitted_s, completed_s) = (0.014, 0.015, 0.21);
            let message = TimedMessage { entry, responder, height: 8, scheduled_s, submitted_s, completed_s };
            assert_eq!(steps.create_message_sample(&message), MessageSample(8, 140, 10, expected, 1960));
        }
    }
}
