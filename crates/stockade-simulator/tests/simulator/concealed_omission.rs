//! A leader that omits the other members' lanes, claims that they wait for its budget, and tries to restart their timers.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use bytes::Bytes;
use stockade_consensus::get_min_timestamp_step;
use stockade_replica::wire::Frame;
use stockade_simulator::{Fault, Simulation};
use stockade_types::{Batch, BatchContent, BlockHeader, LaneId, LaneTip};

use crate::script::*;

const STEP: Duration = Duration::from_millis(40);
const STEPS_PER_BLOCK: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Concealment {
    /// It replaces every link about once per second.
    NewLinks,
    /// It stops replacing links after 3 s, and grants no credit for batches.
    WithheldCredit,
    /// It orders one batch of each lane every 1.3 s.
    SingleBatches,
    /// It fills the pipeline about once per second. The script drops overdue batches, so only the lanes' rates count.
    FullPipeline,
}

struct ScriptedChain {
    header: BlockHeader,
    tips: Vec<LaneTip>,
}

impl ScriptedChain {
    fn append_block(
        &mut self,
        simulation: &Simulation,
        batches: &[Batch],
        min_timestamp_ms: u64,
    ) -> BlockHeader {
        let (parameters, parent) = (&simulation.get_epochs().get_newest().epoch.parameters, &self.header);
        let timestamp_ms =
            min_timestamp_ms.max(parent.timestamp_ms + get_min_timestamp_step(parameters.block_interval_ms));
        let drained_bytes = parameters.capacity_bytes_per_s * (timestamp_ms - parent.timestamp_ms) / 1_000;
        let cut: BTreeMap<LaneId, LaneTip> =
            batches.iter().map(|batch| (batch.header.lane, batch.to_tip())).collect();
        cut.values().for_each(|tip| self.tips[tip.lane.get_owner().to_index()] = *tip);
        self.header = BlockHeader {
            timestamp_ms,
            backlog_bytes: parent.backlog_bytes.saturating_sub(drained_bytes)
                + batches.iter().map(|batch| batch.charge_bytes).sum::<u64>(),
            cut: cut.into_values().collect(),
            ..create_child(parent, 0, &[])
        };
        self.header.clone()
    }

    /// Returns enough empty records of the leader for their block to count as large.
    fn seal_filler(&self, simulation: &Simulation) -> Vec<Batch> {
        let (group_id, mut tip) = (simulation.get_epochs().get_group_id(), self.tips[0]);
        let seal_record = |_| {
            let batch =
                Batch::seal(group_id, simulation.get_key(0), 0, tip, BatchContent::Record(Bytes::new()));
            tip = batch.to_tip();
            batch
        };
        (0..14).map(seal_record).collect()
    }
}

fn check_replacement(concealment: Concealment) -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    if concealment == Concealment::FullPipeline {
        run_load(&mut simulation, &[1, 2, 3], 6_000, 150)?;
    }
    simulation.mark_hostile(0);
    let (group_id, sent_batches) =
        (simulation.get_epochs().get_group_id(), Rc::new(RefCell::new(Vec::new())));
    let recorded_batches = sent_batches.clone();
    FrameLog::install(&mut simulation, move |sender, _, frame| {
        match frame {
            Frame::Batch(encoding) => recorded_batches.borrow_mut().push(encoding.clone()),
            Frame::OverdueBatch(_) if concealment == Concealment::FullPipeline => return false,
            Frame::Control { credit, .. } if sender == 0 && concealment == Concealment::WithheldCredit => {
                credit.batch_bytes.granted = 0
            }
            _ => {}
        }
        let Some(status) = get_status_mut(frame).filter(|_| sender == 0) else { return sender != 0 };
        status.position.is_voter = true;
        (status.position.suspected_until, status.position.next_view) = (0, 0);
        (status.votes, status.batch, status.acknowledged) = (Vec::new(), None, None);
        true
    });
    simulation.run_for(Duration::from_millis(300))?;
    let tips = (0..4).map(|host| get_main_tip(&simulation, host)).collect();
    let mut chain = ScriptedChain { header: get_final_header(&simulation), tips };
    for block_index in 0..45 {
        if let Some(cause) = simulation.get_status(1).unwrap().view_change_cause {
            assert!(cause.contains("did not propose"), "cause={cause}, block_index={block_index}");
            return save_message(&mut simulation, 1).map(drop);
        }
        let mut batches = chain.seal_filler(&simulation);
        if concealment == Concealment::SingleBatches && block_index % 4 == 2 {
            batches.extend(chain.tips[1..].iter().filter_map(|&tip| {
                let sent_batches = sent_batches.borrow();
                let mut decoded =
                    sent_batches.iter().map(|encoding| Batch::decode(group_id, encoding.clone()).unwrap());
                decoded.find(|batch| batch.to_parent_tip() == tip)
            }));
        }
        let header = chain.append_block(&simulation, &batches, simulation.get_unix_ms() - 1_500);
        if concealment == Concealment::FullPipeline && block_index % 3 == 0 {
            // Their parent arrives last, so they join the pipeline together.
            for _ in 0..23 {
                let header = chain.append_block(&simulation, &[], 0);
                broadcast_block(&mut simulation, 0, &header, &[]);
            }
        }
        broadcast_block(&mut simulation, 0, &header, &batches.iter().collect::<Vec<_>>());
        let replaces_links = concealment == Concealment::NewLinks
            || (concealment == Concealment::WithheldCredit && block_index < 10);
        if replaces_links {
            let host = 1 + block_index % 3;
            simulation.apply_fault(Fault::ResetLink { host, peer: 0 })?;
            simulation.complete_handshake(0, host);
        }
        let message_count = match block_index {
            0 => 0,
            1 if concealment == Concealment::WithheldCredit => 50,
            _ => 1,
        };
        for _ in 0..STEPS_PER_BLOCK {
            for index in 0..3 * message_count {
                submit_payload(&mut simulation, 1 + index % 3, 6_000);
            }
            simulation.run_for(STEP)?;
        }
    }
    panic!("the leader was not replaced within 14 s: {concealment:?}");
}

#[test]
fn replaces_an_omitting_leader_that_replaces_its_links() -> TestResult {
    check_replacement(Concealment::NewLinks)
}

#[test]
fn replaces_an_omitting_leader_that_withholds_credit() -> TestResult {
    check_replacement(Concealment::WithheldCredit)
}

#[test]
fn replaces_an_omitting_leader_that_orders_single_batches() -> TestResult {
    check_replacement(Concealment::SingleBatches)
}

#[test]
fn replaces_an_omitting_leader_that_fills_the_pipeline_for_moments() -> TestResult {
    check_replacement(Concealment::FullPipeline)
}
