//! When and from whom a replica requests a body, which votes a status repeats, and which overdue batches are relayed.
//! Host 0 leads seven members with round trips of 100 ms. All times are simulated.

use std::{cell::RefCell, collections::VecDeque, rc::Rc, time::Duration};

use stockade_consensus::{BlockArtifact, Phase, Vote};
use stockade_replica::wire::{Artifact, Control, Frame, Status};
use stockade_simulator::{HostId, Simulation, Violation, adversaries::create_overdue_frame};
use stockade_types::{Batch, Channel};

use crate::script::*;

const OWNER: HostId = 6;

#[derive(Clone, Debug)]
struct SentFrame {
    sender: HostId,
    receiver: HostId,
    channel: Channel,
    frame: Frame,
}

impl SentFrame {
    fn is_body_request(&self) -> bool {
        matches!(self.frame, Frame::Request { artifact: Artifact::Block(BlockArtifact::Batches { .. }), .. })
    }

    fn get_status(&self) -> Option<&Status> {
        match &self.frame {
            Frame::Control { body: Control::Status(status), .. } => Some(status),
            _ => None,
        }
    }
}

type SentFrames = Rc<RefCell<Vec<SentFrame>>>;

/// Starts a group and records its further frames. Only those that `is_delivered` passes arrive, with its edits.
fn start_recorded_group(
    mut is_delivered: impl FnMut(&mut SentFrame) -> bool + 'static,
) -> Result<(Simulation, SentFrames), Violation> {
    let (mut simulation, frames) = (start_steady_group(create_wide_area_config(7))?, SentFrames::default());
    let recorded = frames.clone();
    simulation.set_frame_filter(move |envelope| {
        let frame = Frame::decode(envelope.frame.clone()).unwrap();
        let mut sent = SentFrame {
            sender: envelope.sender,
            receiver: envelope.receiver,
            channel: envelope.channel,
            frame,
        };
        recorded.borrow_mut().push(sent.clone());
        let is_kept = is_delivered(&mut sent);
        envelope.frame = sent.frame.encode();
        is_kept
    });
    Ok((simulation, frames))
}

#[test]
fn requests_a_body_from_relays_soon_after_their_votes_show_that_no_slice_will_come() -> TestResult {
    let (mut simulation, frames) =
        start_recorded_group(|sent| sent.receiver != 3 || !matches!(sent.frame, Frame::Symbol(_)))?;
    let has_frame = |is_match: &dyn Fn(&SentFrame) -> bool| frames.borrow().iter().any(is_match);
    submit_payload(&mut simulation, 1, 1_000);
    simulation.run_until(TIMEOUT, |_| has_frame(&|sent| matches!(sent.frame, Frame::Symbol(_))))?;
    let proposed_at = simulation.get_elapsed();
    simulation.run_until(TIMEOUT, |_| has_frame(&|sent| is_repair_request(&sent.frame)))?;
    // The proposal and the prepare votes take 100 ms. The commit votes would take 50 ms more.
    let delay = simulation.get_elapsed() - proposed_at;
    assert!(delay < Duration::from_millis(145), "{delay:?}");
    Ok(())
}

#[test]
fn asks_no_leader_for_a_body_although_it_is_the_nearest_holder() -> TestResult {
    let (mut simulation, frames) =
        start_recorded_group(|sent| sent.receiver != 3 || !matches!(sent.frame, Frame::Symbol(_)))?;
    simulation.set_round_trip(0, 3, Duration::from_millis(40));
    run_load(&mut simulation, &[1], 1_000, 25)?;
    let holders: Vec<_> =
        frames.borrow().iter().filter(|sent| sent.is_body_request()).map(|sent| sent.receiver).collect();
    assert!(!holders.is_empty() && !holders.contains(&0), "{holders:?}");
    Ok(())
}

/// Host 3 learns nothing of the block, and nobody gets a commit vote, until the next view starts.
#[test]
fn requests_the_body_of_an_earlier_view_as_soon_as_it_has_the_proposal() -> TestResult {
    let mut is_next_view = false;
    let (mut simulation, frames) = start_recorded_group(move |sent| {
        is_next_view |= matches!(sent.frame, Frame::Control { body: Control::NewView(_), .. });
        if let Some(status) = get_status_mut(&mut sent.frame).filter(|_| !is_next_view) {
            status.votes.retain(|vote| vote.phase == Phase::Prepare && sent.receiver != 3);
        }
        is_next_view || sent.receiver != 3 || !is_block_frame(&sent.frame)
    })?;
    submit_payload(&mut simulation, 0, 1_000);
    let has_frame = |is_match: &dyn Fn(&SentFrame) -> bool| frames.borrow().iter().any(is_match);
    let is_response = |sent: &SentFrame| matches!(sent.frame, Frame::Response { body: Some(_), .. });
    simulation.run_until(TIMEOUT, |_| has_frame(&|sent| sent.receiver == 3 && is_response(sent)))?;
    simulation.run_for(Duration::from_millis(60))?;
    assert!(has_frame(&|sent| sent.sender == 3 && sent.is_body_request()));
    Ok(())
}

#[test]
fn relays_proposals_and_recoded_slices_to_a_starved_member_unless_the_load_is_heavy() -> TestResult {
    for (payload_bytes, is_expected) in [(1_000, true), (2_000_000, false)] {
        let (mut simulation, frames) = start_recorded_group(|sent| {
            let status = get_status_mut(&mut sent.frame).filter(|_| sent.sender == 3);
            status.into_iter().for_each(|status| status.position.is_starved = true);
            true
        })?;
        simulation.run_for(Duration::from_millis(300))?;
        let request_indexes = [1, 2].map(|entry| submit_payload(&mut simulation, entry, payload_bytes));
        wait_for_index(&mut simulation, request_indexes[0])?;
        frames.borrow_mut().clear();
        run_load(&mut simulation, &[1], 1_000, 1)?;
        let is_relayed = |is_match: fn(&Frame) -> bool| {
            frames.borrow().iter().any(|sent| (sent.sender, sent.receiver) == (1, 3) && is_match(&sent.frame))
        };
        assert_eq!(is_relayed(|frame| get_proposal(frame).is_some()), is_expected);
        assert_eq!(
            is_relayed(|frame| matches!(frame, Frame::Symbol(symbol) if symbol.body.is_recoded())),
            is_expected
        );
    }
    Ok(())
}

#[test]
fn ignores_the_position_of_a_status_that_a_later_one_has_overtaken() -> TestResult {
    let mut is_first = true;
    let is_link_status =
        |sent: &SentFrame| (sent.sender, sent.receiver) == (2, 1) && sent.get_status().is_some();
    let (mut simulation, frames) =
        start_recorded_group(move |sent| !(is_link_status(sent) && std::mem::take(&mut is_first)))?;
    simulation.run_for(Duration::from_secs(3))?;
    let overtaken = frames.borrow().iter().find(|sent| is_link_status(sent)).unwrap().clone();
    simulation.set_frame_filter(|envelope| envelope.sender != 2);
    simulation.run_for(Duration::from_millis(60))?;
    simulation.inject_frame(2, 1, overtaken.frame.encode());
    simulation.run_for(Duration::from_millis(60))?;
    let peers = simulation.get_status(1).unwrap().peers;
    let peer = peers.iter().find(|peer| peer.replica == to_replica(2)).unwrap();
    assert!(peer.height > overtaken.get_status().unwrap().position.height, "{peer:?}");
    Ok(())
}

/// Returns the statuses from host 1 to host 2 under load. Host 2 never shows that it has delivered a block.
fn list_statuses() -> Result<Vec<(Channel, Status)>, Violation> {
    let (mut simulation, frames) = start_recorded_group(|sent| {
        let status = get_status_mut(&mut sent.frame).filter(|_| (sent.sender, sent.receiver) == (2, 1));
        status.into_iter().for_each(|status| status.position.height = 0);
        true
    })?;
    simulation.run_for(Duration::from_millis(500))?;
    frames.borrow_mut().clear();
    run_load(&mut simulation, &[1], 1_000, 10)?;
    simulation.run_for(Duration::from_millis(500))?;
    let frames = frames.take();
    let on_link = frames.iter().filter(|sent| (sent.sender, sent.receiver) == (1, 2));
    Ok(on_link.filter_map(|sent| Some((sent.channel, sent.get_status()?.clone()))).collect())
}

#[test]
fn sends_each_vote_with_copies_then_in_the_next_status_and_in_heartbeats() -> TestResult {
    let statuses = list_statuses()?;
    let mut known_votes: Vec<Vote> = statuses[0].1.votes.clone();
    for window in statuses[1..].windows(2) {
        let [(channel, status), (next_channel, next_status)] = window else { unreachable!() };
        let new_votes: Vec<_> = status.votes.iter().filter(|vote| !known_votes.contains(vote)).collect();
        for vote in &new_votes {
            let has_prepare = new_votes.iter().any(|vote| vote.phase == Phase::Prepare);
            assert_eq!(
                *channel,
                if has_prepare { Channel::Duplicated } else { Channel::Cumulative },
                "{vote:?}"
            );
            // A status with a new prepare vote repeats nothing.
            assert_eq!(next_status.votes.contains(vote), *next_channel != Channel::Duplicated, "{vote:?}");
            assert!(
                vote.phase == Phase::Commit || status.batch.is_none(),
                "{vote:?} leaves no space for a statement"
            );
        }
        known_votes.extend(new_votes.into_iter().copied().collect::<Vec<_>>());
    }
    let mut heartbeats = statuses.iter().filter(|(channel, _)| *channel == Channel::Datagram);
    assert!(known_votes.len() >= 20 && heartbeats.all(|(_, status)| !status.votes.is_empty()));
    Ok(())
}

/// The leader gets no overdue batch, and the owner's replica sends no batch.
fn start_omitting_group() -> Result<(Simulation, SentFrames), Violation> {
    let (mut simulation, frames) = start_recorded_group(|sent| match sent.frame {
        Frame::OverdueBatch(_) => sent.receiver != 0,
        Frame::Batch(_) => sent.sender != OWNER,
        _ => true,
    })?;
    simulation.mark_hostile(OWNER);
    Ok((simulation, frames))
}

fn seal_overdue_chain(simulation: &mut Simulation, signer: HostId, sizes: &[usize]) -> Vec<Batch> {
    let tip = get_main_tip(simulation, OWNER);
    seal_chain(simulation, signer, tip, sizes.iter().copied())
}

fn list_relays(frames: &SentFrames) -> Vec<(HostId, Channel)> {
    let is_relay = |sent: &&SentFrame| sent.receiver == 0 && matches!(sent.frame, Frame::OverdueBatch(_));
    frames.borrow().iter().filter(is_relay).map(|sent| (sent.sender, sent.channel)).collect()
}

#[test]
fn relays_twice_a_small_signed_chain_from_its_owner_and_no_other() -> TestResult {
    let twice = [(1, Channel::Protected), (1, Channel::Batch)];
    for (sender, signer, sizes, expected) in [
        (OWNER, OWNER, &[16][..], &twice[..]),
        (OWNER, 5, &[16], &[]),
        (5, OWNER, &[16], &[]),
        (OWNER, OWNER, &[16; 100], &[]),
    ] {
        let (mut simulation, frames) = start_omitting_group()?;
        simulation.mark_hostile(sender);
        let chain = seal_overdue_chain(&mut simulation, signer, sizes);
        simulation.inject_frame(sender, 1, create_overdue_frame(&chain).encode());
        simulation.run_for(Duration::from_millis(2_000))?;
        assert_eq!(
            list_relays(&frames),
            expected,
            "sender={sender} signer={signer} batch_count={}",
            sizes.len()
        );
    }
    Ok(())
}

#[test]
fn members_offer_a_large_chain_one_after_another() -> TestResult {
    let (mut simulation, frames) = start_omitting_group()?;
    let chain = seal_overdue_chain(&mut simulation, OWNER, &[30_000, 30_000]);
    (1..OWNER).for_each(|host| simulation.inject_frame(OWNER, host, create_overdue_frame(&chain).encode()));
    // The turns are 112 ms apart, and an offer leaves with the first tick of its turn.
    for offer_count in 1..=3 {
        simulation.run_for(Duration::from_millis(110))?;
        let is_offer =
            |sent: &&SentFrame| matches!(sent.frame, Frame::Control { body: Control::OverdueOffer(_), .. });
        assert_eq!(frames.borrow().iter().filter(is_offer).count(), offer_count);
        assert!(list_relays(&frames).len() <= offer_count);
    }
    Ok(())
}

/// Returns the times in ms from each message of host 1, and from its batch, to the proposal that orders it, after four
/// seconds of load. The batches take `extra_delay_ms` longer than half the round trip.
fn measure_waits_ms(extra_delay_ms: u64) -> Result<Vec<(u64, u64)>, Violation> {
    let is_own_batch = |sent: &SentFrame| sent.sender == 1 && matches!(sent.frame, Frame::Batch(_));
    let (mut simulation, frames) = start_recorded_group(move |sent| !is_own_batch(sent))?;
    let (mut delayed, mut unproposed, mut waits_ms) = (VecDeque::new(), VecDeque::new(), Vec::new());
    for time_ms in 0..8_000 {
        for (entry, period_ms) in [(2, 20), (1, 87)] {
            if time_ms % period_ms == 0 {
                submit_payload(&mut simulation, entry, 16);
            }
        }
        simulation.run_for(Duration::from_millis(1))?;
        for sent in frames.take() {
            if let Frame::Batch(encoding) = &sent.frame
                && is_own_batch(&sent)
            {
                unproposed.push_back((Batch::decode_header(encoding).unwrap().sequence, time_ms));
                delayed.push_back((time_ms + 50 + extra_delay_ms, sent.frame.encode()));
            }
            let tips = get_proposal(&sent.frame).into_iter().flat_map(|proposal| &proposal.header.cut);
            for tip in tips.filter(|tip| tip.lane.get_owner() == to_replica(1)) {
                while let Some((_, sent_ms)) = unproposed.pop_front_if(|batch| batch.0 <= tip.sequence) {
                    // No message waits 87 ms for its seal.
                    let submitted_ms = sent_ms - sent_ms % 87;
                    waits_ms.extend(
                        (submitted_ms >= 4_000).then_some((time_ms - submitted_ms, time_ms - sent_ms)),
                    );
                }
            }
        }
        while let Some((_, frame)) = delayed.pop_front_if(|(due_ms, _)| *due_ms <= time_ms) {
            simulation.inject_frame(1, 0, frame);
        }
    }
    Ok(waits_ms)
}

/// The messages arrive at every phase of the interval. One that misses a block that it could safely reach waits 40 ms longer.
/// A batch is sealed just before a block, which only one of a later slot may miss. It then waits an interval longer.
#[test]
fn seals_batches_just_in_time_for_a_block_even_on_a_slower_path() -> TestResult {
    for extra_delay_ms in [0, 15] {
        let (waits_ms, path_ms) = (measure_waits_ms(extra_delay_ms)?, 50 + extra_delay_ms);
        let is_timely = |&(message_ms, batch_ms): &(u64, u64)| {
            (path_ms..path_ms + 40 + 15).contains(&message_ms) && !(80..50 + 40).contains(&batch_ms)
        };
        let missed_count = waits_ms.iter().filter(|(_, batch_ms)| *batch_ms >= 80).count();
        assert!(
            waits_ms.len() >= 40 && waits_ms.iter().all(is_timely) && missed_count <= waits_ms.len() / 8,
            "extra_delay_ms={extra_delay_ms} waits_ms={waits_ms:?}"
        );
    }
    Ok(())
}

/// The leader proposes nothing and disperses invalid bodies. The filter stands for the relays' full send queues.
#[test]
fn replaces_a_leader_whose_forwarded_symbols_displace_the_heartbeats_of_its_relays() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    simulation.mark_hostile(0);
    simulation.set_frame_filter(|envelope| {
        let is_status = get_status_mut(&mut Frame::decode(envelope.frame.clone()).unwrap()).is_some();
        match envelope.sender {
            0 => is_status,
            _ => !is_status || matches!(envelope.channel, Channel::Duplicated | Channel::Cumulative),
        }
    });
    for step in 0..100 {
        let coded = stockade_gossip::CodedBody::encode(to_replica(0), 3, vec![step; 900]).unwrap();
        (1..4).for_each(|relay| simulation.inject_frame(0, relay, coded.symbols[relay].frame.clone()));
        if step >= 20 {
            (1..4).for_each(|host| _ = offer_payload(&mut simulation, host, 16));
        }
        simulation.run_for(Duration::from_millis(50))?;
    }
    assert!(simulation.get_status(1).unwrap().view > 0, "the leader was not replaced");
    Ok(())
}

/// On uplinks of 5 MB/s, the leader sends each relay `symbol_count` invalid symbols within 0.4 s, and then nothing.
fn check_progress_after_invalid_symbols(symbol_count: usize) -> TestResult {
    let mut config = create_wide_area_config(7);
    config.network.uplink_bytes_per_s = Some(5_000_000);
    let mut simulation = start_steady_group(config)?;
    simulation.mark_hostile(0);
    simulation.set_frame_filter(|envelope| envelope.sender != 0);
    let coded = stockade_gossip::CodedBody::encode(to_replica(0), 6, vec![0; 900]).unwrap();
    for _ in 0..40 {
        for relay in (1..7).cycle().take(6 * symbol_count / 40) {
            simulation.misattribute_frame(0, relay, coded.symbols[relay - 1].frame.clone());
        }
        simulation.run_for(Duration::from_millis(10))?;
    }
    let block_count = simulation.get_blocks().len();
    simulation.run_for(Duration::from_secs(2))?;
    assert!(simulation.get_throttled().is_empty(), "a member exceeded its credit");
    assert!(simulation.get_blocks().len() > block_count, "no block became final within 2 s");
    Ok(())
}

#[test]
fn resumes_within_2_seconds_after_a_silent_leader_on_slow_uplinks() -> TestResult {
    check_progress_after_invalid_symbols(40)
}

#[test]
#[should_panic(expected = "no block became final within 2 s")]
fn resumes_within_2_seconds_after_a_leader_has_filled_the_send_queues_of_its_relays() {
    check_progress_after_invalid_symbols(3_000).unwrap();
}
