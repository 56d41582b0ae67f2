//! Forks over many views without a final block. The limits are scaled to 1/64.

use std::sync::Arc;

use stockade_types::*;

use super::{fixture::*, history::History};
use crate::{StorageConfig, eviction::MAX_PROPOSALS};

/// Three blocks on the empty log, which order about 300 kB of one lane.
struct Fork {
    batches: Vec<Arc<Batch>>,
    proposals: Vec<Arc<Proposal>>,
}

impl Fork {
    fn new(history: &History, lane: LaneId, view: u64) -> Self {
        let (group_id, mut tip) = (history.group.membership.group_id, LaneTip::empty(lane));
        let mut fork = Self { batches: Vec::new(), proposals: Vec::new() };
        for height in 1..=3 {
            for _ in 0..4 {
                let message = Message::new(group_id, &view.to_le_bytes(), 0, &[1; 25_000]).unwrap();
                let batch = Batch::seal(
                    group_id,
                    &history.group.keys[0],
                    0,
                    tip,
                    BatchContent::Messages(vec![message]),
                );
                tip = batch.to_tip();
                fork.batches.push(Arc::new(batch));
            }
            let parent = fork.proposals.last().map_or(group_id, |parent| parent.digest);
            let header = BlockHeader {
                view,
                height,
                parent,
                cut: vec![tip],
                ..history.get_block(1).block.header.clone()
            };
            let (digest, signature) = (header.compute_digest(), Signature([1; 64]));
            fork.proposals.push(Arc::new(Proposal { view, header, signature, digest }));
        }
        fork
    }

    fn append_to(&self, fixture: &Fixture) {
        self.batches.iter().for_each(|batch| fixture.writer.append(LogRecord::Batch(batch.clone())));
        self.proposals
            .iter()
            .for_each(|proposal| fixture.writer.append(LogRecord::Proposal(proposal.clone())));
    }

    /// Syncs a state whose `prepared` is this fork's last block in `view`, and whose own lane is lane 0.
    fn sync_prepared(&self, fixture: &Fixture, view: u64) {
        let block = BlockRef { view, ..self.proposals[2].to_block_ref() };
        let prepared = Some(Arc::new(PrepareCertificate { block, signatures: Vec::new() }));
        let lane_tips = vec![LaneTip::empty(LaneId(0))];
        fixture.sync_state(Some(SigningState { prepared, lane_tips, ..SigningState::default() })).unwrap();
    }

    fn is_recovered(&self, RecoveredState { batches, proposals, .. }: &RecoveredState) -> bool {
        self.batches.iter().all(|batch| batches.contains(batch))
            && self.proposals.iter().all(|proposal| proposals.contains(proposal))
    }
}

#[test]
fn keeps_the_prepared_chain_and_own_batches_while_it_evicts_newer_forks() {
    let (history, directory) = (History::generate(1, 1), create_directory());
    let config = create_config(directory.path(), &history);
    let [own_fork, anchor] = [0, 2].map(|lane| Fork::new(&history, LaneId(lane), 0));
    let mut fixture = Fixture::open(&config).unwrap();
    [&own_fork, &anchor].into_iter().for_each(|fork| fork.append_to(&fixture));
    for view in 1..=MAX_PROPOSALS as u64 / 2 {
        Fork::new(&history, LaneId(2), view).append_to(&fixture);
        anchor.sync_prepared(&fixture, view);
        if view % 16 == 0 {
            drop(fixture);
            fixture = Fixture::open(&config).unwrap();
            let RecoveredState { batches, proposals, .. } = &fixture.recovered;
            assert!(anchor.is_recovered(&fixture.recovered), "view {view}");
            assert!(own_fork.batches.iter().all(|batch| batches.contains(batch)), "view {view}");
            assert!(
                batches.len() <= 10 * anchor.batches.len() && proposals.len() <= MAX_PROPOSALS,
                "view {view}"
            );
        }
    }
}

/// The fork is appended again at every age, and prepared only after further forks and syncs.
#[test]
fn keeps_an_abandoned_fork_that_is_appended_and_prepared_again() {
    let history = History::generate(1, 1);
    let forks: Vec<_> = (0..12).map(|view| Fork::new(&history, LaneId(2), view)).collect();
    for age in 1..=9 {
        let directory = create_directory();
        let config = StorageConfig { segment_bytes: 256 << 10, ..create_config(directory.path(), &history) };
        let fixture = Fixture::open(&config).unwrap();
        for (view, fork) in (0..).zip(&forks[..age + 2]) {
            if view == age as u64 {
                forks[0].append_to(&fixture);
            }
            fork.append_to(&fixture);
            fork.sync_prepared(&fixture, view);
        }
        forks[0].sync_prepared(&fixture, 100);
        forks[11].append_to(&fixture);
        drop(fixture);
        assert!(forks[0].is_recovered(&Fixture::open(&config).unwrap().recovered), "age {age}");
    }
}

#[test]
fn evicts_no_batch_while_a_proposal_of_the_prepared_chain_is_missing() {
    let (history, directory) = (History::generate(1, 1), create_directory());
    let config = create_config(directory.path(), &history);
    let mut forks: Vec<_> = (0..12).map(|view| Fork::new(&history, LaneId(2), view)).collect();
    let fixture = Fixture::open(&config).unwrap();
    forks[0].batches.iter().for_each(|batch| fixture.writer.append(LogRecord::Batch(batch.clone())));
    for (view, fork) in (1..).zip(&forks[1..]) {
        fork.append_to(&fixture);
        forks[0].sync_prepared(&fixture, view);
    }
    drop(fixture);
    forks[0].proposals.clear();
    assert!(forks[0].is_recovered(&Fixture::open(&config).unwrap().recovered));
}

/// The declared memory counts two chains above the final block, and no abandoned fork.
#[test]
fn start_reads_only_the_batches_that_the_declared_memory_counts() {
    let (history, directory) = (History::generate(1, 1), create_directory());
    let config = create_config(directory.path(), &history);
    let forks: Vec<_> = (0..12).map(|view| Fork::new(&history, LaneId(2), view)).collect();
    let fixture = Fixture::open(&config).unwrap();
    for (view, fork) in (0..).zip(&forks) {
        fork.append_to(&fixture);
        fork.sync_prepared(&fixture, view);
    }
    drop(fixture);
    let batch_count = Fixture::open(&config).unwrap().recovered.batches.len();
    assert!(
        batch_count <= 2 * forks[0].batches.len(),
        "batch_count {batch_count} exceeds the batches of two chains"
    );
    assert!(forks[11].is_recovered(&Fixture::open(&config).unwrap().recovered));
    let fixture = Fixture::open(&StorageConfig { loads_all_batches: true, ..config }).unwrap();
    assert!(forks[8..].iter().all(|fork| fork.is_recovered(&fixture.recovered)));
}

#[test]
fn start_without_its_prepared_chain_reads_only_the_batches_that_the_declared_memory_counts() {
    let (history, directory) = (History::generate(1, 1), create_directory());
    let config = create_config(directory.path(), &history);
    let forks: Vec<_> = (0..5).map(|view| Fork::new(&history, LaneId(2), view)).collect();
    let fixture = Fixture::open(&config).unwrap();
    forks[1..].iter().for_each(|fork| fork.append_to(&fixture));
    forks[0].sync_prepared(&fixture, 5);
    drop(fixture);
    let batch_count = Fixture::open(&config).unwrap().recovered.batches.len();
    assert!(
        batch_count <= 2 * forks[0].batches.len(),
        "batch_count {batch_count} exceeds the batches of two chains"
    );
}

#[test]
fn start_reads_the_old_batches_of_a_prepared_chain_whose_first_proposal_is_missing() {
    let (history, directory) = (History::generate(1, 1), create_directory());
    let config = create_config(directory.path(), &history);
    let mut forks: Vec<_> = (0..4).map(|view| Fork::new(&history, LaneId(2), view)).collect();
    let fixture = Fixture::open(&config).unwrap();
    let first_proposal = forks[0].proposals.remove(0);
    forks.iter().for_each(|fork| fork.append_to(&fixture));
    forks[0].proposals.insert(0, first_proposal);
    forks[0].sync_prepared(&fixture, 5);
    drop(fixture);
    let fixture = Fixture::open(&config).unwrap();
    let batches = &fixture.recovered.batches;
    assert!(forks[0].batches.iter().all(|batch| batches.contains(batch)));
    assert!(batches.len() <= 2 * forks[0].batches.len(), "batch_count {}", batches.len());
}
