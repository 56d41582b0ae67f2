//! Forks, invalid signatures and unreachable batches, sent to the honest leader (host 0). The script controls the
//! lanes of host 6. No lane may cost a view change, a repair or an honest member's membership.

use std::time::Duration;

use stockade_replica::wire::Frame;
use stockade_simulator::{Fault, MembershipChange, Simulation, Violation, adversaries::create_overdue_frame};
use stockade_types::{BATCH_PREFIX_BYTES, Batch, BatchContent, LaneId, LaneTip, Message, Parameters};

use crate::script::*;

const OWNER: usize = 6;

struct Owner {
    simulation: Simulation,
    frames: FrameLog,
}

impl Owner {
    /// The owner's replica sends only statuses, without votes or suspicions.
    fn take_over() -> Result<Self, Violation> {
        let mut simulation = start_steady_group(create_wide_area_config(7))?;
        simulation.mark_hostile(OWNER);
        let frames = FrameLog::install(&mut simulation, |sender, _, frame| {
            let Some(status) = get_status_mut(frame).filter(|_| sender == OWNER) else {
                return sender != OWNER;
            };
            (status.votes, status.position.suspected_until) = Default::default();
            true
        });
        Ok(Self { simulation, frames })
    }

    fn get_tips(&self) -> [LaneTip; 2] {
        LaneId::both_of(to_replica(OWNER)).map(|lane| get_final_tip(&self.simulation, lane))
    }

    fn seal_chain(&mut self, signer: usize, tip: LaneTip, batch_count: usize) -> Vec<Batch> {
        seal_chain(&mut self.simulation, signer, tip, std::iter::repeat_n(16, batch_count))
    }

    fn send_batches(&mut self, batches: &[Batch]) {
        inject_batches(&mut self.simulation, OWNER, 0, batches);
    }

    /// Tells the other voters that the leader omits `batch`.
    fn offer_overdue_batch(&mut self, batch: &Batch) {
        (1..OWNER).for_each(|receiver| self.offer_overdue_chain(receiver, std::slice::from_ref(batch)));
    }

    fn offer_overdue_chain(&mut self, receiver: usize, chain: &[Batch]) {
        self.simulation.inject_frame(OWNER, receiver, create_overdue_frame(chain).encode());
    }

    fn wait_for_tip(&mut self, tip: LaneTip) -> TestResult {
        self.simulation.run_until(TIMEOUT, |simulation| get_final_tip(simulation, tip.lane) == tip)
    }

    fn assert_no_harm(mut self) -> TestResult {
        for _ in 0..8 {
            let latency = measure_save_latency(&mut self.simulation, 1)?;
            assert!(latency < Duration::from_millis(300), "latency={latency:?}");
            self.simulation.run_for(Duration::from_millis(500))?;
        }
        assert_eq!(get_highest_view(&self.simulation), 0);
        assert!(!self.frames.has_frame(|sender, frame| sender != OWNER && is_repair_request(frame)));
        Ok(())
    }
}

#[test]
fn keeps_a_leader_that_gets_a_valid_batch_on_top_of_one_with_an_invalid_signature() -> TestResult {
    let mut owner = Owner::take_over()?;
    let invalid = owner.seal_chain(0, owner.get_tips()[0], 1);
    owner.send_batches(&invalid);
    owner.simulation.run_for(Duration::from_millis(200))?;
    let valid = owner.seal_chain(OWNER, invalid[0].to_tip(), 1);
    owner.send_batches(&valid);
    // With a valid signature, the first batch is also acceptable as overdue.
    let (group_id, key) = (owner.simulation.get_epochs().get_group_id(), owner.simulation.get_key(OWNER));
    let content = BatchContent::Messages(invalid[0].messages.clone());
    let resigned = Batch::seal(group_id, key, 0, invalid[0].to_parent_tip(), content);
    owner.offer_overdue_batch(&resigned);
    owner.assert_no_harm()
}

/// The two forks yield no proof, and the voters hold a verified batch that the leader's own chain contradicts.
#[test]
fn keeps_a_leader_that_holds_a_fork_with_an_invalid_signature() -> TestResult {
    let mut owner = Owner::take_over()?;
    let [invalid, valid] = [0, OWNER].map(|signer| owner.seal_chain(signer, owner.get_tips()[0], 1));
    owner.send_batches(&invalid);
    owner.offer_overdue_batch(&valid[0]);
    owner.wait_for_tip(valid[0].to_tip())?;
    owner.assert_no_harm()
}

/// The members can authenticate the lower batches only through the digests in the last one.
#[test]
fn orders_a_long_chain_with_one_valid_signature_without_a_repair() -> TestResult {
    for lane_index in 0..2 {
        let mut owner = Owner::take_over()?;
        let mut chain = owner.seal_chain(0, owner.get_tips()[lane_index], 120);
        chain.extend(owner.seal_chain(OWNER, chain[119].to_tip(), 1));
        // In descending order, so that the leader never sees a tip with an invalid signature.
        chain.reverse();
        owner.send_batches(&chain);
        owner.wait_for_tip(chain[0].to_tip())?;
        owner.assert_no_harm()?;
    }
    Ok(())
}

/// The leader proposes one fork of each lane, and then gets the other. The voters are shown the other one too.
#[test]
fn keeps_a_leader_that_gets_two_forks_of_a_main_or_bulk_lane() -> TestResult {
    let mut owner = Owner::take_over()?;
    for tip in owner.get_tips() {
        let [first, second] = [(); 2].map(|()| owner.seal_chain(OWNER, tip, 3));
        owner.send_batches(&first[..1]);
        owner.simulation.run_for(Duration::from_millis(60))?;
        owner.send_batches(&second);
        owner.offer_overdue_batch(&second[0]);
        (1..OWNER).for_each(|receiver| inject_batches(&mut owner.simulation, OWNER, receiver, &second));
        owner.wait_for_tip(first[0].to_tip())?;
    }
    owner.assert_no_harm()
}

#[test]
fn orders_a_lane_whose_window_is_full_of_unreachable_batches() -> TestResult {
    let mut owner = Owner::take_over()?;
    let (group_id, tip) = (owner.simulation.get_epochs().get_group_id(), owner.get_tips()[0]);
    for index in 0..34 {
        let content = BatchContent::Messages(vec![Message::new(group_id, b"", 0, b"").unwrap(); 240]);
        let parent = LaneTip { sequence: (1 << 40) + 2 * index, ..tip };
        let batch = Batch::seal(group_id, owner.simulation.get_key(OWNER), 0, parent, content);
        (0..OWNER).for_each(|receiver| {
            inject_batches(&mut owner.simulation, OWNER, receiver, std::slice::from_ref(&batch))
        });
    }
    let chain = owner.seal_chain(OWNER, tip, 1);
    owner.send_batches(&chain);
    owner.wait_for_tip(chain[0].to_tip())?;
    owner.assert_no_harm()
}

/// The offers follow a gap, are on another fork, misstate their offset, or end inside a large message.
#[test]
fn keeps_a_leader_that_omits_overdue_batches_which_it_cannot_propose() -> TestResult {
    let mut owner = Owner::take_over()?;
    let [main_tip, bulk_tip] = owner.get_tips();
    let (group_id, key) =
        (owner.simulation.get_epochs().get_group_id(), owner.simulation.get_key(OWNER).clone());
    let parents = [
        LaneTip { sequence: main_tip.sequence + 1, ..main_tip },
        LaneTip { digest: group_id, ..main_tip },
        LaneTip { offset: main_tip.offset + (1 << 30), ..main_tip },
    ];
    let fragment = Batch::seal(
        group_id,
        &key,
        0,
        bulk_tip,
        BatchContent::Fragment { bytes: vec![0; 100].into(), is_last: false },
    );
    let offers = parents.map(|parent| owner.seal_chain(OWNER, parent, 1).remove(0));
    for offer in offers.iter().chain([&fragment]) {
        owner.offer_overdue_batch(offer);
        owner.simulation.run_for(Duration::from_secs(1))?;
    }
    owner.assert_no_harm()
}

/// Empty messages are charged much more than their size.
#[test]
fn keeps_a_leader_that_omits_an_overdue_batch_beyond_the_lane_window() -> TestResult {
    let mut owner = Owner::take_over()?;
    let parameters = Parameters { lane_window_bytes: 512 << 10, ..create_wide_area_config(7).parameters };
    owner.simulation.apply_fault(Fault::ChangeMembership(MembershipChange::SetParameters(parameters)))?;
    wait_for_honest_members(&mut owner.simulation, |status| status.epoch == 1)?;
    let group_id = owner.simulation.get_epochs().get_group_id();
    let content = BatchContent::Messages(vec![Message::new(group_id, b"", 0, b"").unwrap(); 4_000]);
    let batch = Batch::seal(group_id, owner.simulation.get_key(OWNER), 0, owner.get_tips()[0], content);
    owner.offer_overdue_batch(&batch);
    owner.simulation.run_for(Duration::from_secs(1))?;
    owner.assert_no_harm()
}

/// Each voter gets another prefix of one chain or of a fork.
#[test]
fn keeps_a_leader_that_is_handed_overdue_chains_of_different_lengths() -> TestResult {
    let mut owner = Owner::take_over()?;
    let [chain, fork] = [(); 2].map(|()| owner.seal_chain(OWNER, owner.get_tips()[0], 4));
    (1..5).for_each(|receiver| owner.offer_overdue_chain(receiver, &chain[..receiver]));
    owner.offer_overdue_chain(5, &fork[..2]);
    owner.wait_for_tip(chain[3].to_tip())?;
    owner.assert_no_harm()
}

/// The owner never sends the leader anything, so each of its batches reaches the leader through the voters.
#[test]
fn keeps_a_leader_whose_owner_shows_every_batch_as_overdue() -> TestResult {
    let mut owner = Owner::take_over()?;
    for batch in owner.seal_chain(OWNER, owner.get_tips()[0], 5) {
        owner.offer_overdue_batch(&batch);
        owner.wait_for_tip(batch.to_tip())?;
        owner.simulation.run_for(Duration::from_millis(600))?;
    }
    owner.assert_no_harm()
}

/// A digest does not cover the signature, so a relay can alter the signature of an honest member's batch.
#[test]
fn blames_no_owner_for_an_overdue_batch_with_an_altered_signature() -> TestResult {
    let mut owner = Owner::take_over()?;
    let frames = FrameLog::install(&mut owner.simulation, |_, _, frame| !matches!(frame, Frame::Batch(_)));
    let request_index = submit_payload(&mut owner.simulation, 1, 16);
    let find_batch = || {
        frames.find_frame(
            |_, frame| if let Frame::Batch(encoding) = frame { Some(encoding.to_vec()) } else { None },
        )
    };
    owner.simulation.run_until(TIMEOUT, |_| find_batch().is_some())?;
    let mut encoding = find_batch().unwrap();
    encoding[BATCH_PREFIX_BYTES - 64] ^= 1;
    owner.simulation.inject_frame(
        OWNER,
        0,
        Frame::OverdueBatch(stockade_types::encode(&vec![encoding]).into()).encode(),
    );
    owner.simulation.run_for(Duration::from_millis(50))?;
    owner.simulation.set_frame_filter(|_| true);
    wait_for_index(&mut owner.simulation, request_index)?;
    assert_eq!(get_highest_view(&owner.simulation), 0);
    Ok(())
}

/// The leader holds more of the lane than one block may order in the next epoch.
#[test]
fn orders_a_backlog_beyond_a_window_that_operators_have_reduced() -> TestResult {
    let mut owner = Owner::take_over()?;
    let tip = owner.get_tips()[0];
    let chain = seal_chain(&mut owner.simulation, OWNER, tip, [30_000; 30]);
    inject_backlog(&mut owner.simulation, OWNER, 0, &chain[1..])?;
    let parameters = Parameters { lane_window_bytes: 512 << 10, ..create_wide_area_config(7).parameters };
    owner.simulation.apply_fault(Fault::ChangeMembership(MembershipChange::SetParameters(parameters)))?;
    wait_for_honest_members(&mut owner.simulation, |status| status.epoch == 1)?;
    owner.send_batches(&chain[..1]);
    owner.simulation.run_until(TIMEOUT, |simulation| get_main_tip(simulation, OWNER) != tip)?;
    owner.simulation.run_for(Duration::from_millis(500))?;
    owner.assert_no_harm()
}
