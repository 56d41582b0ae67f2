//! Snapshots, pruning and low disk space.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use bytes::Bytes;
use stockade_replica::{
    Admission, CatchUpFrame, CatchUpRequest,
    wire::{Artifact, Control, Frame},
};
use stockade_simulator::{
    Config, Fault, HostId, MembershipChange, RetentionConfig, Simulation, Violation,
    adversaries::{Context, Strategy, edit_frame},
};
use stockade_types::{LaneId, ReplicaId};

use crate::script::*;

/// Starts four members with light load, and runs until all of them have pruned.
fn start_pruning_group() -> Result<Simulation, Violation> {
    let mut config = Config::new(4, 0);
    config.load.messages_per_s = 2.0;
    config.parameters.max_lifetime_ms = 10_000;
    let duration = Duration::from_secs(40);
    config.retention =
        Some(RetentionConfig { snapshot_interval_blocks: 8, duration, service_bytes: 600_000 });
    let mut simulation = start_group(config)?;
    simulation.run_until(2 * duration, |simulation| {
        (0..4).all(|host| simulation.get_disk(host).get_first_height() > 10)
    })?;
    Ok(simulation)
}

#[test]
fn empty_disk_gets_a_snapshot_and_every_retained_block() -> TestResult {
    let mut simulation = start_pruning_group()?;
    simulation.apply_fault(Fault::EraseDisk(3))?;
    simulation.verify_recovery()?;
    assert_eq!(simulation.get_restored_snapshot_count(), 1);
    Ok(())
}

#[test]
fn retained_blocks_survive_the_rotation_of_every_key() -> TestResult {
    let mut simulation = start_pruning_group()?;
    for host in 0..4 {
        simulation.apply_fault(Fault::ChangeMembership(MembershipChange::Rekey(to_replica(host))))?;
        simulation.run_until(TIMEOUT, |simulation| simulation.get_honest_members().contains(&(4 + host)))?;
        wait_for_honest_members(&mut simulation, |status| status.is_ready)?;
    }
    simulation.verify_recovery().map(drop)
}

/// Host 4 leads with a new key. Its bulk lane continues a chain that it backfills only after it has synced that lane's tip.
#[test]
fn signing_checker_does_not_attribute_backfilled_batches_to_a_new_key() -> TestResult {
    let save_large_message = |simulation: &mut Simulation, entry| {
        let message = simulation.create_message(200_000, Duration::from_secs(8));
        let request_index = simulation.submit_message(entry, message);
        wait_for_index(simulation, request_index).map(drop)
    };
    let mut simulation = start_pruning_group()?;
    save_large_message(&mut simulation, 1)?;
    simulation.run_for(Duration::from_secs(15))?;
    save_large_message(&mut simulation, 1)?;
    simulation.set_frame_filter(|envelope| {
        !matches!(
            Frame::decode(envelope.frame.clone()),
            Ok(Frame::Request { artifact: Artifact::CatchUp(CatchUpRequest::Blocks(_)), .. })
        )
    });
    simulation.apply_fault(Fault::ChangeMembership(MembershipChange::Rekey(to_replica(1))))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_honest_members().contains(&4))?;
    simulation.run_for(Duration::from_secs(3))?;
    simulation.set_frame_filter(|_| true);
    wait_for_honest_members(&mut simulation, |status| status.is_ready)?;
    simulation.apply_fault(Fault::Pause(0))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(4).unwrap().leader == to_replica(1))?;
    simulation.apply_fault(Fault::Resume(0))?;
    simulation.run_for(Duration::from_secs(1))?;
    save_large_message(&mut simulation, 4)
}

/// The simulator also checks that all hosts compute the same snapshot for a height.
#[test]
fn restored_replica_takes_snapshots_while_restored_messages_are_live() -> TestResult {
    let mut config = Config::new(4, 0);
    config.load.messages_per_s = 2.0;
    config.parameters.max_lifetime_ms = 60_000;
    config.retention =
        Some(RetentionConfig { snapshot_interval_blocks: 8, duration: Duration::ZERO, service_bytes: 1_000 });
    let mut simulation = start_group(config)?;
    simulation.run_until(Duration::from_secs(120), |simulation| {
        (0..4).all(|host| simulation.get_disk(host).get_first_height() > 10)
    })?;
    simulation.apply_fault(Fault::EraseDisk(3))?;
    simulation.apply_fault(Fault::Restart(3))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_restored_snapshot_count() == 1)?;
    let has_restored_messages =
        |simulation: &Simulation| simulation.get_status(3).unwrap().has_restored_messages;
    let mut heights = BTreeSet::new();
    while has_restored_messages(&simulation) {
        heights.extend(simulation.list_snapshot_heights(3));
        simulation.run_for(Duration::from_secs(1))?;
    }
    assert!(heights.len() > 4, "host 3 has had only the snapshots at heights {heights:?}");
    simulation.verify_recovery().map(drop)
}

/// A member that does not see that its peers' space is low, so it keeps admitting and ordering messages.
struct IgnoreLowSpace;

impl Strategy for IgnoreLowSpace {
    fn filter_input(&mut self, _: &mut Context, _: ReplicaId, frame: Bytes) -> Option<Bytes> {
        Some(edit_frame(frame, |frame| {
            if let Frame::Control { body: Control::CatchUp(CatchUpFrame::Inventory(inventory)), .. } = frame {
                (inventory.is_space_low, inventory.space_report) = Default::default();
            }
        }))
    }
}

/// Makes the space of `f + 1` members low, while `hostile_host` sends 3 MB of filler per second for 10 s. Returns
/// the bytes that the group orders in the last 5 s.
fn measure_filler_at_low_space(hostile_host: HostId) -> Result<(Simulation, u64), Violation> {
    let mut config = create_idle_config(4);
    config.adversaries.insert(hostile_host, Rc::new(|| Box::new(IgnoreLowSpace)));
    let mut simulation = start_steady_group(config)?;
    [1, 2]
        .into_iter()
        .try_for_each(|host| simulation.apply_fault(Fault::SetSpaceLow { host, is_low: true }))?;
    let mut offsets = Vec::new();
    for _ in 0..2 {
        for _ in 0..250 {
            submit_payload(&mut simulation, hostile_host, 60_000);
            simulation.run_for(Duration::from_millis(20))?;
        }
        offsets.push(
            LaneId::both_of(to_replica(hostile_host)).map(|lane| get_final_tip(&simulation, lane).offset),
        );
    }
    let ordered_bytes = offsets[1].iter().sum::<u64>() - offsets[0].iter().sum::<u64>();
    Ok((simulation, ordered_bytes))
}

#[test]
fn leader_limits_filler_while_f_plus_one_members_have_low_space_and_stays() -> TestResult {
    let (mut simulation, ordered_bytes) = measure_filler_at_low_space(3)?;
    assert!(ordered_bytes < 200_000, "ordered_bytes={ordered_bytes}");
    assert_eq!(get_highest_view(&simulation), 0);
    simulation.apply_fault(Fault::SetSpaceLow { host: 2, is_low: false })?;
    save_message(&mut simulation, 0)?;
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!(get_highest_view(&simulation), 0);
    Ok(())
}

#[test]
fn leader_that_orders_filler_while_f_plus_one_members_have_low_space_is_replaced() -> TestResult {
    let (simulation, ordered_bytes) = measure_filler_at_low_space(0)?;
    assert!(ordered_bytes < 200_000, "ordered_bytes={ordered_bytes}");
    assert_eq!(get_highest_view(&simulation), 1);
    Ok(())
}

/// Every lane has a backlog when the space of `f + 1` members becomes low. It then drains at the limited rate.
#[test]
fn correct_leader_stays_if_batches_wait_when_space_becomes_low() -> TestResult {
    let mut config = create_wide_area_config(7);
    config.parameters.capacity_bytes_per_s = 4_500_000;
    let mut simulation = start_steady_group(config)?;
    for step in 0..10 {
        if step == 5 {
            (4..7).try_for_each(|host| simulation.apply_fault(Fault::SetSpaceLow { host, is_low: true }))?;
        }
        (0..7).cycle().take(140).for_each(|entry| _ = offer_payload(&mut simulation, entry, 20_000));
        simulation.run_for(Duration::from_millis(40))?;
    }
    simulation.run_for(Duration::from_secs(5))?;
    assert_eq!(simulation.get_status(1).unwrap().view_change_cause, None);
    assert_eq!(get_highest_view(&simulation), 0);
    Ok(())
}

#[test]
fn saves_or_refuses_large_messages_that_were_admitted_just_before_space_became_low() {
    let mut config = create_wide_area_config(4);
    config.parameters.capacity_bytes_per_s = 4_500_000;
    let mut simulation = start_steady_group(config).unwrap();
    let (lifetime, mut admitted_count) = (Duration::from_secs(30), 0);
    for _ in 0..30 {
        let message = simulation.create_message(1_000_000, lifetime);
        admitted_count += u64::from(matches!(simulation.offer_message(1, message), Admission::Admitted));
        simulation.run_for(Duration::from_millis(100)).unwrap();
    }
    (2..4).try_for_each(|host| simulation.apply_fault(Fault::SetSpaceLow { host, is_low: true })).unwrap();
    simulation.run_for(lifetime).unwrap();
    let saved_count = simulation.get_status(1).unwrap().message_count;
    let withdrawn_count = simulation.list_withdrawn_ids().len() as u64;
    assert_eq!(saved_count + withdrawn_count, admitted_count, "admitted messages have expired unsaved");
}

/// The remaining rate of each lane lets governance records through, and the leader cannot tell them from filler.
#[test]
fn filler_gets_only_the_limited_rate_while_f_plus_one_members_have_low_space() -> TestResult {
    let (_, ordered_bytes) = measure_filler_at_low_space(3)?;
    // Two lanes for 5 s, and one message of which the earlier seconds have paid a part.
    let limit_bytes = 2 * 5 * stockade_consensus::LIMITED_BYTES_PER_S + 60_000;
    assert!(ordered_bytes <= limit_bytes, "ordered_bytes={ordered_bytes}, limit_bytes={limit_bytes}");
    Ok(())
}

/// The space of host 2 is low, and the hostile host 3 confirms a low space to `deceived_hosts` and denies it to the others.
fn start_group_with_false_space_claims(deceived_hosts: &'static [HostId]) -> Result<Simulation, Violation> {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    simulation.mark_hostile(3);
    FrameLog::install(&mut simulation, |sender, receiver, frame| {
        if let Frame::Control { body: Control::CatchUp(CatchUpFrame::Inventory(inventory)), .. } = frame
            && sender == 3
        {
            let is_deceived = deceived_hosts.contains(&receiver);
            inventory.is_space_low = is_deceived;
            (inventory.space_report.is_group_low, inventory.space_report.is_confirmed) =
                (is_deceived, is_deceived);
        }
        true
    });
    [2, 3]
        .into_iter()
        .try_for_each(|host| simulation.apply_fault(Fault::SetSpaceLow { host, is_low: true }))?;
    simulation.run_for(Duration::from_secs(1))?;
    Ok(simulation)
}

/// Offers 1.5 MB per second to `entry` for 7 s, and returns the highest view.
fn offer_load_beside_false_space_claims(
    deceived_hosts: &'static [HostId],
    entry: HostId,
) -> Result<u64, Violation> {
    let mut simulation = start_group_with_false_space_claims(deceived_hosts)?;
    for _ in 0..350 {
        offer_payload(&mut simulation, entry, 30_000);
        simulation.run_for(Duration::from_millis(20))?;
    }
    Ok(get_highest_view(&simulation))
}

#[test]
fn correct_leader_stays_if_only_the_voters_get_a_claim_of_low_space() -> TestResult {
    assert_eq!(offer_load_beside_false_space_claims(&[1, 2], 0)?, 0);
    Ok(())
}

#[test]
fn correct_leader_stays_if_it_alone_gets_a_claim_of_low_space() -> TestResult {
    assert_eq!(offer_load_beside_false_space_claims(&[0], 1)?, 0);
    Ok(())
}

/// The members receive the same frames as if the space of both were low, in which case they must refuse.
#[test]
fn one_low_disk_beside_f_false_claims_gives_busy_until_it_has_space() -> TestResult {
    let mut simulation = start_group_with_false_space_claims(&[0, 1, 2])?;
    for host in 0..3 {
        assert!(matches!(offer_payload(&mut simulation, host, 100), Admission::Busy { .. }), "host={host}");
    }
    simulation.apply_fault(Fault::SetSpaceLow { host: 2, is_low: false })?;
    assert_eq!(save_message(&mut simulation, 0)?, 0, "a refused message was saved");
    Ok(())
}

#[test]
#[should_panic(expected = "a member with free space replies busy")]
fn admits_messages_beside_one_low_disk_and_f_false_claims() {
    let mut simulation = start_group_with_false_space_claims(&[0, 1, 2]).unwrap();
    let admission = offer_payload(&mut simulation, 0, 100);
    assert!(!matches!(admission, Admission::Busy { .. }), "a member with free space replies busy");
}

/// The group makes no newer snapshot without the vote of host 3, whose next block is pruned.
#[test]
fn restores_a_snapshot_below_reported_damage_if_the_group_needs_its_vote() -> TestResult {
    let mut simulation = start_pruning_group()?;
    simulation.apply_fault(Fault::Crash(3))?;
    let next_height = simulation.get_blocks().len() as u64 + 1;
    let get_snapshot_height =
        |simulation: &Simulation| simulation.list_snapshot_heights(0).into_iter().max().unwrap();
    simulation.run_until(4 * TIMEOUT, |simulation| {
        (0..3).all(|host| simulation.get_disk(host).get_first_height() > next_height)
            && simulation.get_disk(0).get_height() % 8 == 2
            && simulation.get_disk(0).get_height() == get_snapshot_height(simulation) + 2
    })?;
    simulation.apply_fault(Fault::Destroy(2))?;
    simulation.run_for(Duration::from_secs(1))?;
    assert!(simulation.get_disk(0).get_height() > get_snapshot_height(&simulation));
    for fault in [Fault::ReportDamage(0), Fault::ReportDamage(1), Fault::Restart(3)] {
        simulation.apply_fault(fault)?;
    }
    simulation.run_until(TIMEOUT, |simulation| simulation.get_restored_snapshot_count() == 1)?;
    simulation.verify_recovery()?;
    assert_eq!(simulation.get_restored_snapshot_count(), 1);
    Ok(())
}

#[test]
fn new_member_catches_up_if_a_download_exceeds_the_snapshot_interval() {
    if let Err(violation) = stockade_simulator::check_seed(28_276) {
        panic!("seed 28276 violates {:?}: {violation}", violation.invariant);
    }
}
