//! Requests for batches: their budgets, and the pushes and complaints that they cause. Host 0 leads.

use std::time::Duration;

use stockade_gossip::Advert;
use stockade_replica::wire::{Artifact, Control, Frame};
use stockade_simulator::{Fault, HostId, Simulation, Violation};
use stockade_types::{Batch, BatchContent, LaneId, LaneTip, Reason, Record};

use crate::script::*;

/// Sends host 1 twenty requests at once, and returns how many of them it serves.
fn count_served_requests(
    simulation: &mut Simulation,
    requester: HostId,
    artifact: Artifact,
) -> Result<usize, Violation> {
    let frames = FrameLog::install(simulation, |_, _, frame| !matches!(frame, Frame::Response { .. }));
    for request_id in 0..20 {
        let request = create_control_frame(Control::Request { request_id, artifact });
        simulation.inject_frame(requester, 1, request.encode());
    }
    simulation.run_for(Duration::from_millis(3))?;
    Ok(frames
        .list_frames()
        .iter()
        .filter(|frame| matches!(frame, Frame::Response { body: Some(_), .. }))
        .count())
}

/// Each response has 240 kB. A member's own quota allows 17 of them, and the shared budget 11 beyond the assured one.
#[test]
fn request_bursts_share_one_budget_and_each_member_is_assured_of_one_response() -> TestResult {
    let mut simulation = start_group(create_idle_config(7))?;
    simulation.apply_fault(Fault::SubmitBurst { entry: 1, message_count: 8, payload_bytes: 30_000 })?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_completion_count() == 8)?;
    let last = get_final_header(&simulation).cut[0].sequence;
    let artifact = Artifact::Batches { lane: LaneId::main_of(to_replica(1)), first: 1, last, digest: None };
    assert_eq!(count_served_requests(&mut simulation, 5, artifact)?, 12);
    assert_eq!(count_served_requests(&mut simulation, 6, artifact)?, 1);
    simulation.run_for(Duration::from_millis(500))?;
    assert_eq!(count_served_requests(&mut simulation, 6, artifact)?, 12);
    Ok(())
}

/// A batch of host 6 skips some members, which fetch it from the leader. Then a batch of host 5 can reach host 1 only
/// in a backup push.
#[test]
fn starts_backup_pushes_after_the_first_batch_that_most_members_lack() -> TestResult {
    for (skipped_count, expected_message_count) in [(1, 1), (4, 2)] {
        let mut simulation = start_steady_group(create_wide_area_config(7))?;
        FrameLog::install(&mut simulation, move |sender, receiver, frame| match frame {
            Frame::Response { .. } => sender == 0,
            _ => !is_lane_push(frame, 6) || !(1..=skipped_count).contains(&receiver),
        });
        submit_payload(&mut simulation, 6, 16);
        wait_for_honest_members(&mut simulation, |status| status.message_count == 1)?;

        FrameLog::install(&mut simulation, |sender, receiver, frame| match frame {
            Frame::Response { .. } => false,
            _ => !is_lane_push(frame, 5) || receiver != 1 || sender == 0,
        });
        save_message(&mut simulation, 5)?;
        simulation.run_for(Duration::from_millis(300))?;
        let message_count = simulation.get_status(1).unwrap().message_count;
        assert_eq!(message_count, expected_message_count, "skipped_count={skipped_count}");
    }
    Ok(())
}

/// Host 3 gives its large batches only to the leader and answers no request, so the leader's uplink is saturated.
#[test]
fn files_no_withholding_complaint_about_a_timely_voter_that_serves_large_batches_late() -> TestResult {
    let mut config = create_idle_config(4);
    config.network.uplink_bytes_per_s = Some(200_000);
    let mut simulation = start_steady_group(config)?;
    simulation.mark_hostile(3);
    FrameLog::install(&mut simulation, |sender, receiver, frame| match frame {
        Frame::Response { .. } => sender != 3,
        _ => receiver == 0 || !is_lane_push(frame, 3),
    });
    for message_count in 1..=20 {
        submit_payload(&mut simulation, 3, 25_000);
        wait_for_honest_members(&mut simulation, |status| status.message_count == message_count)?;
    }
    // Stalls during the fetches must not count after them either.
    simulation.run_for(Duration::from_secs(8))?;
    let stall_count = simulation.get_status(1).unwrap().peers[0].stalled_request_count;
    assert!(stall_count >= 15, "stall_count={stall_count} is too low to cause a complaint");
    for (_, record) in simulation.get_blocks().iter().flat_map(|block| &block.records) {
        if let Ok(Record::Complaint(complaint)) = Record::decode(record) {
            let statement = complaint.statement;
            assert_ne!((statement.accused, statement.reason), (to_replica(0), Reason::Withholding));
        }
    }
    Ok(())
}

#[test]
fn requests_a_fetched_batch_no_second_time() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(13))?;
    let frames =
        FrameLog::install(&mut simulation, |_, receiver, frame| receiver > 3 || !is_lane_push(frame, 6));
    save_message(&mut simulation, 6)?;
    let frames = frames.list_frames();
    let is_request = |frame: &&Frame| {
        matches!(
            frame,
            Frame::Control {
                body: Control::Request { artifact: Artifact::Batches { first: 1, .. }, .. },
                ..
            }
        )
    };
    assert_eq!(frames.iter().filter(is_request).count(), 4);
    Ok(())
}

/// The leader alone gets two batches of host 5, which it proposes, and then a burst beyond the optimistic window.
#[test]
fn backup_pushes_cover_only_the_proposable_batches_of_a_burst() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(7))?;
    // A batch that most members lack enables backup pushes.
    FrameLog::install(&mut simulation, |sender, receiver, frame| match frame {
        Frame::Response { .. } => sender == 0,
        _ => !is_lane_push(frame, 6) || !(1..=4).contains(&receiver),
    });
    submit_payload(&mut simulation, 6, 16);
    wait_for_honest_members(&mut simulation, |status| status.message_count == 1)?;

    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    let burst = seal_burst(&mut simulation, &mut LaneTip::empty(LaneId::main_of(to_replica(5))), 10);
    inject_frames(&mut simulation, 5, &[0], &burst[..2]);
    simulation.run_until(TIMEOUT, |_| frames.has_frame(|_, frame| matches!(frame, Frame::Proposal(_))))?;
    inject_frames(&mut simulation, 5, &[0], &burst[2..]);
    simulation.run_for(Duration::from_millis(300))?;
    let is_pushed = |index: &usize| frames.has_frame(|sender, frame| sender == 0 && *frame == burst[*index]);
    assert_eq!((0..burst.len()).filter(is_pushed).collect::<Vec<_>>(), [0, 1]);
    Ok(())
}

/// Host 1 stores two of a message's three fragments, host 2 stores all, and the colluders advertise the second as a tip.
#[test]
fn refetches_a_stored_fragment_only_if_more_than_f_members_advertise_it() -> TestResult {
    for (colluder_count, is_refetch_expected) in [(2, false), (3, true)] {
        let (mut config, lane) = (create_idle_config(7), LaneId::bulk_of(to_replica(6)));
        let editor = create_status_editor(move |receiver, status| {
            status.adverts.extend((receiver == 1).then_some(Advert { slot: lane.0, sequence: 2, tag: 0 }));
        });
        config.adversaries.extend((7 - colluder_count..7).map(|host| (host, editor.clone())));
        let mut simulation = start_group(config)?;
        let (group_id, mut tip) = (simulation.get_epochs().get_group_id(), LaneTip::empty(lane));
        let encoding = simulation.create_message(150_000, LIFETIME).get_encoding().clone();
        let seal_fragment = |chunk| {
            let content =
                BatchContent::Fragment { bytes: encoding.slice_ref(chunk), is_last: tip.sequence == 2 };
            let batch = Batch::seal(group_id, simulation.get_key(6), 0, tip, content);
            tip = batch.to_tip();
            Frame::Batch(batch.encoding)
        };
        let fragments: Vec<_> = encoding.chunks(60 << 10).map(seal_fragment).collect();
        inject_frames(&mut simulation, 6, &[1], &fragments[..2]);
        simulation.run_for(Duration::from_millis(10))?;

        let frames = FrameLog::install(&mut simulation, |_, _, _| true);
        inject_frames(&mut simulation, 6, &[2], &fragments);
        simulation.run_for(Duration::from_secs(1))?;
        assert!(frames.has_status(|sender, status| {
            sender == 2 && status.adverts.iter().any(|advert| (advert.slot, advert.sequence) == (lane.0, 3))
        }));
        let is_refetched = frames.has_frame(|sender, frame| match frame {
            Frame::Control { body: Control::Request { artifact, .. }, .. } => {
                sender == 1 && matches!(artifact, Artifact::Batches { first: ..=2, .. })
            }
            _ => false,
        });
        assert_eq!(is_refetched, is_refetch_expected, "colluder_count={colluder_count}");
    }
    Ok(())
}

/// Returns the range of batches that `frame` requests.
fn get_requested_batches(frame: &Frame) -> Option<Artifact> {
    match frame {
        Frame::Control {
            body: Control::Request { artifact: artifact @ Artifact::Batches { .. }, .. },
            ..
        } => Some(*artifact),
        _ => None,
    }
}

/// Host 1 requests advertised batches, which it estimates at 4 kB each. A block names them before that is overdue.
#[test]
fn requests_an_awaited_range_again_by_its_digest_only_if_it_is_small() -> TestResult {
    for (batch_count, is_duplicate_expected) in [(3, true), (4, false)] {
        let mut simulation = start_steady_group(create_wide_area_config(7))?;
        let frames = FrameLog::install(&mut simulation, |_, _, frame| {
            !matches!(frame, Frame::Response { .. }) && !is_lane_push(frame, 6)
        });
        let is_requested = |has_digest| {
            frames.has_frame(|sender, frame| {
                sender == 1
                    && matches!(get_requested_batches(frame),
                    Some(Artifact::Batches { digest, .. }) if digest.is_some() == has_digest)
            })
        };
        let mut tip = LaneTip::empty(LaneId::main_of(to_replica(6)));
        let batches = seal_batches(&mut simulation, &mut tip, batch_count, 4_000);
        inject_frames(&mut simulation, 6, &[2, 3, 4, 5], &batches);
        simulation.run_until(TIMEOUT, |_| is_requested(false))?;
        inject_frames(&mut simulation, 6, &[0], &batches);
        simulation.run_for(Duration::from_millis(115))?;
        assert_eq!(is_requested(true), is_duplicate_expected, "batch_count={batch_count}");
    }
    Ok(())
}

/// The lanes of hosts 9 to 12 skip host 1, which gets no response and therefore asks one holder after another.
#[test]
fn owners_that_skip_a_replica_are_its_last_choice_as_holders() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(13))?;
    let (holder_sender, holders) = std::sync::mpsc::channel();
    FrameLog::install(&mut simulation, move |sender, receiver, frame| {
        if sender == 1 && get_requested_batches(frame).is_some() {
            _ = holder_sender.send(receiver);
        }
        receiver != 1 || !matches!(frame, Frame::Batch(_) | Frame::Response { .. })
    });
    (9..13).for_each(|owner| _ = submit_payload(&mut simulation, owner, 16));
    simulation.run_for(Duration::from_millis(600))?;
    let holders: Vec<_> = holders.try_iter().collect();
    // Each of the four lanes starts with two requests.
    assert!(holders[..8].iter().all(|&holder| holder < 9), "holders={holders:?}");
    Ok(())
}

/// The certified lane of host 6 skips hosts 3 and 4, and the colluders advertise only to the leader. Host 3 therefore
/// sees no quorum, which would end its deferral.
#[test]
fn defers_no_fetch_after_a_block_has_named_a_deferred_batch() -> TestResult {
    let mut config = create_wide_area_config(7);
    // With this seed, hosts 3 and 4 both defer for nearly 1 s.
    config.seed = 48;
    let editor = create_status_editor(|receiver, status| {
        status.position.late_lanes.insert(to_replica(6));
        status.adverts.retain(|_| receiver == 0);
    });
    config.adversaries.extend([5, 6].map(|host| (host, editor.clone())));
    let mut simulation = start_steady_group(config)?;
    // A request has a digest only if a block has named the batch before its fetch ended.
    let mut count_named_requests = || {
        let frames = FrameLog::install(&mut simulation, |_, receiver, frame| {
            ![3, 4].contains(&receiver) || !is_lane_push(frame, 6)
        });
        for _ in 0..4 {
            let expected_count = simulation.get_status(0).unwrap().message_count + 1;
            submit_payload(&mut simulation, 6, 16);
            wait_for_honest_members(&mut simulation, |status| status.message_count == expected_count)?;
        }
        let requests = frames.list_frames().into_iter().filter_map(|frame| get_requested_batches(&frame));
        Ok::<_, Violation>(
            requests.filter(|artifact| matches!(artifact, Artifact::Batches { digest: Some(_), .. })).count(),
        )
    };
    assert_ne!(count_named_requests()?, 0, "no block named a batch that a member lacked");
    for round in 1..4 {
        assert_eq!(count_named_requests()?, 0, "round={round}");
    }
    Ok(())
}
