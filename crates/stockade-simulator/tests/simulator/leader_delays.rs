//! Which delays count against a leader, and which are excused. All times are simulated.

use std::{collections::VecDeque, rc::Rc, time::Duration};

use stockade_replica::wire::Frame;
use stockade_simulator::{
    Config, Fault, HostId, Simulation, Violation,
    adversaries::{Context, Outgoing, Strategy, StrategyFactory},
};
use stockade_types::{BatchContent, Instant};

use crate::script::*;

/// After [`start_steady_group`] has returned.
pub const ONSET: Instant = Instant(5_000_000);

type DelayRule = Rc<dyn Fn(Instant, HostId, &Frame) -> Duration>;

struct DelayFrames {
    get_delay: DelayRule,
    delayed: VecDeque<(Instant, Outgoing)>,
}

impl Strategy for DelayFrames {
    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        let now = context.now.instant;
        match (self.get_delay)(now, outgoing.peer.to_index(), &Frame::decode(outgoing.frame.clone()).unwrap())
        {
            delay if now < ONSET || delay.is_zero() => context.send_frame(outgoing),
            delay => self.delayed.push_back((now + delay, outgoing)),
        }
    }

    fn make_progress(&mut self, context: &mut Context) {
        while let Some((_, outgoing)) =
            self.delayed.pop_front_if(|(due_at, _)| *due_at <= context.now.instant)
        {
            context.send_frame(outgoing);
        }
    }
}

/// From [`ONSET`] on, delays each frame by the result of `get_delay`.
pub fn create_delayer(get_delay: impl Fn(Instant, &Frame) -> Duration + 'static) -> StrategyFactory {
    create_targeted_delayer(move |now, _, frame| get_delay(now, frame))
}

/// The same with a rule that also gets the receiver.
pub fn create_targeted_delayer(
    get_delay: impl Fn(Instant, HostId, &Frame) -> Duration + 'static,
) -> StrategyFactory {
    let get_delay: DelayRule = Rc::new(get_delay);
    Rc::new(move || Box::new(DelayFrames { get_delay: get_delay.clone(), delayed: VecDeque::new() }))
}

fn create_slice_delayer(delay: Duration) -> StrategyFactory {
    create_delayer(move |_, frame| {
        delay * u32::from(matches!(frame, Frame::Symbol(_) | Frame::Response { .. }))
    })
}

pub fn start_loaded_group(mut config: Config) -> Result<Simulation, Violation> {
    config.load.messages_per_s = 50.0;
    let mut simulation = start_steady_group(config)?;
    simulation.run_for(Duration::from_micros(ONSET.0) - simulation.get_elapsed())?;
    Ok(simulation)
}

pub fn get_view(simulation: &Simulation) -> u64 {
    simulation.get_status(1).unwrap().view
}

fn has_accusation(frames: &FrameLog, host: HostId) -> bool {
    frames.has_status(|sender, status| {
        sender == host
            && (status.position.is_late
                || status.position.suspected_until > 0 && !status.position.is_suspicion_early)
    })
}

/// Returns the time from the first body that does not arrive to the next view.
fn measure_view_change_without_bodies() -> Result<Duration, Violation> {
    let mut simulation = start_loaded_group(create_wide_area_config(4))?;
    let frames = FrameLog::install(&mut simulation, |sender, _, frame| {
        sender != 0 || !matches!(frame, Frame::Symbol(_) | Frame::Response { .. })
    });
    simulation.mark_hostile(0);
    let started_at = simulation.get_elapsed();
    simulation.run_until(Duration::from_secs(1), |simulation| get_view(simulation) > 0)?;
    assert!((1..4).all(|host| has_accusation(&frames, host)));
    Ok(simulation.get_elapsed() - started_at)
}

#[test]
fn leaves_the_view_within_a_second_of_the_first_body_that_does_not_arrive() -> TestResult {
    measure_view_change_without_bodies().map(drop)
}

/// The members tolerate 400 ms beyond the deadline.
#[test]
#[should_panic(expected = "the view change took")]
fn leaves_the_view_within_half_a_second_of_the_first_body_that_does_not_arrive() {
    let duration = measure_view_change_without_bodies().unwrap();
    assert!(duration <= Duration::from_millis(550), "the view change took {duration:?}");
}

#[test]
fn accuses_a_leader_whose_bodies_are_steadily_late() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.adversaries.insert(0, create_slice_delayer(Duration::from_millis(170)));
    let mut simulation = start_loaded_group(config)?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    simulation.run_until(Duration::from_secs(2), |simulation| get_view(simulation) > 0)?;
    assert!(has_accusation(&frames, 1));
    Ok(())
}

/// The members hold every body, but the tip of the first block has a forged signature.
fn start_idle_group_with_unpreparable_blocks() -> Result<(Simulation, FrameLog), Violation> {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    let height = get_final_header(&simulation).height;
    wait_for_honest_members(&mut simulation, |status| status.height > height)?;
    simulation.mark_hostile(0);
    let frames =
        FrameLog::install(&mut simulation, |sender, _, frame| sender != 0 || is_passive_frame(frame));
    let mut header = get_final_header(&simulation);
    let (tip, content) = (get_main_tip(&simulation, 1), BatchContent::Messages(Vec::new()));
    let forged = stockade_types::Batch::seal(header.group_id, simulation.get_key(0), 0, tip, content);
    header = create_child(&header, 0, &[(forged.to_tip(), forged.charge_bytes)]);
    broadcast_block(&mut simulation, 0, &header, &[&forged]);
    for _ in 0..4 {
        header = create_child(&header, 0, &[]);
        broadcast_block(&mut simulation, 0, &header, &[]);
    }
    Ok((simulation, frames))
}

#[test]
fn replaces_a_leader_whose_blocks_cannot_be_prepared_in_an_idle_group() -> TestResult {
    let (mut simulation, frames) = start_idle_group_with_unpreparable_blocks()?;
    simulation.run_until(Duration::from_secs(1), |simulation| get_view(simulation) > 0)?;
    assert!(has_accusation(&frames, 2));
    Ok(())
}

/// An idle member has no batch to time.
#[test]
#[should_panic(expected = "host 2 does not accuse the leader")]
fn accuses_a_leader_whose_blocks_cannot_be_prepared_before_the_progress_timeout() {
    let (mut simulation, frames) = start_idle_group_with_unpreparable_blocks().unwrap();
    simulation.run_for(Duration::from_millis(160)).unwrap();
    assert!(has_accusation(&frames, 2), "host 2 does not accuse the leader");
}

/// Every certificate needs host 2, whose votes are 300 ms late, while host 3 withholds its votes.
#[test]
fn keeps_a_leader_whose_certificates_wait_for_a_slow_voter() -> TestResult {
    let mut config = create_wide_area_config(4);
    let delay_votes = |_, frame: &Frame| Duration::from_millis(300) * u32::from(has_vote(frame, |_, _| true));
    config.adversaries.insert(2, create_delayer(delay_votes));
    let mut simulation = start_loaded_group(config)?;
    let frames = FrameLog::install(&mut simulation, |sender, _, frame| {
        get_status_mut(frame).filter(|_| sender == 3).into_iter().for_each(|status| status.votes.clear());
        true
    });
    simulation.run_for(Duration::from_secs(80))?;
    assert!(!frames.has_status(|sender, status| sender != 3 && status.position.is_late));
    assert_eq!(get_view(&simulation), 0);
    Ok(())
}

/// Hosts 5 and 6 do not vote, and state that they are late and short of CPU. So each certificate needs host 3, which
/// pauses, or whose frames are held on its path, and one late member would replace the leader.
#[test]
fn keeps_a_leader_whose_needed_follower_stalls_repeatedly_beside_liars() -> TestResult {
    for (stall_ms, is_path_stalled) in [(150, false), (450, false), (150, true)] {
        let mut config = create_wide_area_config(7);
        let lie = create_status_editor(|_, status| {
            status.votes.clear();
            (status.position.is_late, status.position.requested_pace_ms) = (true, 20);
        });
        config.adversaries.extend([5, 6].map(|host| (host, lie.clone())));
        let (stall, period) = (Duration::from_millis(stall_ms), Duration::from_millis(4_010));
        let get_delay = move |now: Instant, _: &Frame| {
            stall.saturating_sub(Duration::from_micros(now.0 % period.as_micros() as u64))
        };
        config.adversaries.extend(is_path_stalled.then(|| (3, create_delayer(get_delay))));
        let mut simulation = start_loaded_group(config)?;
        for _ in 0..8 {
            if !is_path_stalled {
                simulation.apply_fault(Fault::Pause(3))?;
                simulation.schedule_fault(stall, Fault::Resume(3));
            }
            simulation.run_for(period)?;
        }
        assert_eq!(get_view(&simulation), 0, "stall_ms={stall_ms}, is_path_stalled={is_path_stalled}");
    }
    Ok(())
}

/// Hosts 5 and 6 do not vote, and state that they are late. Host 3, which each certificate needs, pauses every 4 s. Before
/// that, `starved_host` twice lacks the slices of a few blocks. Returns the last view.
fn pause_needed_follower(pause: Duration, starved_host: Option<HostId>) -> Result<u64, Violation> {
    let mut config = create_wide_area_config(7);
    let lie = create_status_editor(|_, status| {
        status.votes.clear();
        status.position.is_late = true;
    });
    config.adversaries.extend([5, 6].map(|host| (host, lie.clone())));
    let mut simulation = start_loaded_group(config)?;
    for _ in 0..2 {
        FrameLog::install(&mut simulation, move |_, receiver, frame| {
            Some(receiver) != starved_host || !matches!(frame, Frame::Symbol(_))
        });
        simulation.run_for(Duration::from_millis(150))?;
        simulation.set_frame_filter(|_| true);
        simulation.run_for(Duration::from_secs(2))?;
    }
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    simulation.run_for(Duration::from_millis(200))?;
    simulation.set_frame_filter(|_| true);
    assert_eq!(
        frames.has_status(|host, status| host == 1 && status.position.is_starved),
        starved_host.is_some()
    );
    assert_eq!(get_view(&simulation), 0, "the view changed before the first pause");
    for _ in 0..3 {
        simulation.apply_fault(Fault::Pause(3))?;
        simulation.schedule_fault(pause, Fault::Resume(3));
        simulation.run_for(Duration::from_secs(4))?;
    }
    Ok(get_view(&simulation))
}

/// The withholders' statuses keep the quorum active, so the progress timeout runs, with the allowance.
#[test]
fn keeps_a_leader_whose_needed_follower_pauses_for_two_seconds_beside_liars() {
    let view = pause_needed_follower(Duration::from_secs(2), None).unwrap();
    assert_eq!(view, 0, "an honest leader was replaced");
}

/// A starved member cannot tell whose votes are late, but it can tell who casts none.
#[test]
fn keeps_a_leader_whose_needed_follower_pauses_while_another_member_is_starved() {
    let pause = Duration::from_millis(700);
    assert_eq!(pause_needed_follower(pause, None).unwrap(), 0, "the view changed without starvation");
    assert_eq!(pause_needed_follower(pause, Some(1)).unwrap(), 0, "an honest leader was replaced");
}

/// Hosts 1 and 2 are short of CPU, so they do not state that they are starved. If the others took them for withholders,
/// the deadline would include the delay that the colluders state.
#[test]
fn replaces_a_slow_leader_whose_colluders_state_pauses_while_it_starves_small_hosts() -> TestResult {
    let mut config = create_wide_area_config(7);
    let delay_blocks = |now: Instant, frame: &Frame| {
        Duration::from_millis(150) * u32::from(now > ONSET + Duration::from_secs(3) && is_block_frame(frame))
    };
    config.adversaries.insert(0, create_delayer(delay_blocks));
    let mut simulation = start_loaded_group(config)?;
    simulation.mark_hostile(6);
    [1, 2].into_iter().for_each(|host| simulation.report_cpu_wait(host, 0.5));
    FrameLog::install(&mut simulation, |sender, receiver, frame| {
        let is_hostile = sender == 0 || sender == 6;
        if let Some(status) = get_status_mut(frame).filter(|_| is_hostile) {
            let position = &mut status.position;
            (position.processing_delay_ms, position.is_late, position.suspected_until) = (u8::MAX, false, 0);
        }
        !(is_hostile && [1, 2].contains(&receiver) && is_block_frame(frame))
    });
    simulation.run_for(Duration::from_secs(3))?;
    assert_eq!(get_view(&simulation), 0);
    simulation.run_until(Duration::from_millis(1_500), |simulation| get_view(simulation) > 0)
}

/// Host 3 pauses for 250 ms of each second. The leader and host 6 omit their echoes, so each pause restarts the timers of
/// the other members. With two silent members instead, p99 is 530 ms.
#[test]
#[should_panic(expected = "the leader stays")]
fn replaces_a_slow_leader_whose_colluders_omit_echoes_beside_a_pausing_follower() {
    let mut config = create_wide_area_config(7);
    let delay_blocks = |now: Instant, frame: &Frame| {
        Duration::from_millis(900) * u32::from(now > ONSET + Duration::from_secs(3) && is_block_frame(frame))
    };
    config.adversaries.insert(0, create_delayer(delay_blocks));
    let mut simulation = start_loaded_group(config).unwrap();
    simulation.mark_hostile(6);
    FrameLog::install(&mut simulation, |sender, receiver, frame| {
        let is_edited = [0, 6].contains(&sender) && ![0, 6].contains(&receiver);
        if let Some(status) = get_status_mut(frame).filter(|_| is_edited) {
            (status.echo_ms, status.position.is_late, status.position.suspected_until) = (None, false, 0);
        }
        true
    });
    for start_ms in (1..16_000).step_by(1_000) {
        simulation.schedule_fault(Duration::from_millis(start_ms), Fault::Pause(3));
        simulation.schedule_fault(Duration::from_millis(start_ms + 250), Fault::Resume(3));
    }
    simulation.run_for(Duration::from_secs(3)).unwrap();
    let p99 = measure_p99(&mut simulation, &[1, 2, 4], Duration::from_secs(10), |_| {}).unwrap();
    assert!(get_view(&simulation) > 0, "the leader stays at p99={p99:?}");
}

/// The partition leaves no quorum, but is shorter than `ECHO_TIMEOUT`, so the timers run during the repair of its blocks.
#[test]
#[should_panic(expected = "the leader was replaced")]
fn keeps_a_leader_after_a_partition_of_100_ms() {
    let mut simulation = start_loaded_group(create_wide_area_config(7)).unwrap();
    simulation.apply_fault(Fault::Partition(vec![4, 5, 6])).unwrap();
    simulation.schedule_fault(Duration::from_millis(100), Fault::Heal);
    simulation.run_for(Duration::from_secs(3)).unwrap();
    assert_eq!(get_view(&simulation), 0, "the leader was replaced");
}

/// Returns the view after 30 s in which the slices of one block per `period_s` are 160 ms late.
fn get_view_after_periodic_delays(period_s: u64) -> Result<u64, Violation> {
    let mut config = create_wide_area_config(4);
    config.adversaries.insert(
        0,
        create_delayer(move |now, frame| {
            let is_delayed = now.0 % (period_s * 1_000_000) < 40_000 && matches!(frame, Frame::Symbol(_));
            Duration::from_millis(160) * u32::from(is_delayed)
        }),
    );
    let mut simulation = start_loaded_group(config)?;
    simulation.run_for(Duration::from_secs(30))?;
    Ok(get_view(&simulation))
}

/// One delay per second affects over 5% of the messages.
#[test]
fn forgives_short_delays_only_if_they_are_rare() -> TestResult {
    for (period_s, is_replaced) in [(15, false), (1, true)] {
        assert_eq!(get_view_after_periodic_delays(period_s)? > 0, is_replaced, "period_s={period_s}");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "the leader was replaced")]
fn forgives_a_short_delay_every_two_seconds() {
    assert_eq!(get_view_after_periodic_delays(2).unwrap(), 0, "the leader was replaced");
}

pub fn set_distance(simulation: &mut Simulation, host: HostId, member_count: usize, round_trip: Duration) {
    (0..member_count)
        .filter(|&peer| peer != host)
        .for_each(|peer| simulation.set_round_trip(host, peer, round_trip));
}

/// Returns the view after host 0 has been 200 ms from the others, which are 20 ms from each other, for 6 s.
fn get_view_after_distant_leader(
    is_distant_from_start: bool,
    max_round_trip_ms: u64,
) -> Result<u64, Violation> {
    let mut config = create_wide_area_config(7);
    config.max_round_trip = Duration::from_millis(max_round_trip_ms);
    config.load.messages_per_s = 30.0;
    config.network.round_trip = Duration::from_millis(20)..=Duration::from_millis(20);
    let mut simulation = Simulation::start(config)?;
    simulation.run_for(Duration::from_secs(if is_distant_from_start { 0 } else { 3 }))?;
    // Steps below the silence timeout.
    for step in (1..=5).skip(if is_distant_from_start { 4 } else { 0 }) {
        set_distance(&mut simulation, 0, 7, Duration::from_millis(40) * step);
        simulation.run_for(Duration::from_millis(200))?;
    }
    simulation.run_for(Duration::from_secs(6))?;
    Ok(get_view(&simulation))
}

/// A leader can fake its distance, also from the start.
#[test]
fn replaces_a_leader_that_is_distant_from_all_members_beyond_max_round_trip() -> TestResult {
    for (is_distant_from_start, max_round_trip_ms) in [(true, 0), (false, 0), (true, 100), (true, 210)] {
        assert_eq!(
            get_view_after_distant_leader(is_distant_from_start, max_round_trip_ms)? > 0,
            max_round_trip_ms < 200,
            "is_distant_from_start={is_distant_from_start}"
        );
    }
    Ok(())
}

#[test]
#[should_panic(expected = "an honest leader was replaced")]
fn keeps_a_distant_first_leader_without_max_round_trip() {
    assert_eq!(get_view_after_distant_leader(true, 0).unwrap(), 0, "an honest leader was replaced");
}

/// The nearby colluders vote but forward no slices, so each body needs a slice from 300 ms away.
#[test]
fn keeps_a_leader_whose_bodies_need_distant_relays() -> TestResult {
    let mut config = create_idle_config(10);
    config.parameters.block_interval_ms = 40;
    let withhold_slices =
        create_editor(|_, _, frame| if matches!(frame, Frame::Symbol(_)) { Vec::new() } else { vec![frame] });
    config.adversaries.extend([7, 8, 9].map(|host| (host, withhold_slices.clone())));
    let mut simulation = Simulation::start(config)?;
    [5, 6].into_iter().for_each(|host| set_distance(&mut simulation, host, 10, Duration::from_millis(120)));
    simulation.run_for(Duration::from_secs(3))?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    run_load(&mut simulation, &[1], 20_000, 75)?;
    assert!(!frames.has_status(|sender, status| sender < 5 && status.position.suspected_until > 0));
    Ok(())
}

/// Submits a message of 2 MB to `entry` every 900 ms.
fn run_large_messages(simulation: &mut Simulation, entry: HostId, message_count: usize) -> TestResult {
    (0..message_count).try_for_each(|_| {
        submit_payload(simulation, entry, 2_000_000);
        simulation.run_for(Duration::from_millis(900))
    })
}

#[test]
fn keeps_a_leader_whose_large_messages_fill_the_links() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.network.uplink_bytes_per_s = Some(12_000_000);
    let mut simulation = start_loaded_group(config)?;
    run_large_messages(&mut simulation, 1, 5)?;
    assert_eq!(get_view(&simulation), 0);
    Ok(())
}

#[test]
fn replaces_a_slow_leader_whose_large_messages_fill_no_link() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.adversaries.insert(0, create_slice_delayer(Duration::from_millis(250)));
    let mut simulation = start_steady_group(config)?;
    simulation.set_message_rate(50.0);
    run_large_messages(&mut simulation, 0, 5)?;
    assert!(get_view(&simulation) > 0);
    Ok(())
}

#[test]
fn keeps_a_leader_while_every_disk_is_slow() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.disk.sync_latency = Duration::from_millis(50)..=Duration::from_millis(90);
    let mut simulation = start_loaded_group(config)?;
    simulation.run_for(Duration::from_secs(3))?;
    assert_eq!(get_view(&simulation), 0);
    Ok(())
}

/// An owner can keep a chain overdue at every member, so a pause of the leader must not count as an omission.
#[test]
fn keeps_a_leader_that_pauses_while_it_is_handed_an_overdue_batch() -> TestResult {
    let mut config = create_idle_config(4);
    config.parameters.block_interval_ms = 20;
    let mut simulation = start_steady_group(config)?;
    simulation.mark_hostile(3);
    let frames =
        FrameLog::install(&mut simulation, |sender, _, frame| sender != 3 || is_passive_frame(frame));
    let tip = get_main_tip(&simulation, 3);
    let chain = seal_chain(&mut simulation, 3, tip, [16]);
    simulation.apply_fault(Fault::Pause(0))?;
    let frame = stockade_simulator::adversaries::create_overdue_frame(&chain);
    (1..3).for_each(|receiver| simulation.inject_frame(3, receiver, frame.encode()));
    simulation.run_for(Duration::from_millis(110))?;
    simulation.apply_fault(Fault::Resume(0))?;
    simulation.run_for(Duration::from_millis(500))?;
    assert!(get_main_tip(&simulation, 3) == chain[0].to_tip() && !has_accusation(&frames, 1));
    Ok(())
}

/// Host 1's lane gets only the group's capacity, so its batches wait for seconds under an honest leader.
#[test]
fn accuses_no_leader_for_the_wait_of_a_lane_above_its_share() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.parameters.capacity_bytes_per_s = 1_000_000;
    let mut simulation = start_steady_group(config)?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    for _ in 0..50 {
        (0..6).for_each(|_| _ = submit_payload(&mut simulation, 1, 20_000));
        simulation.run_for(Duration::from_millis(40))?;
    }
    assert!(!has_accusation(&frames, 1));
    Ok(())
}

/// The deadline has no round trips to spare, and the lane sends twice the group's limit.
#[test]
fn lane_above_the_limit_is_not_late_on_a_local_network() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.parameters = stockade_types::Parameters::for_new_group();
    config.network.round_trip = Duration::from_micros(200)..=Duration::from_micros(200);
    let mut simulation = start_steady_group(config)?;
    for step in 0..400 {
        (0..3).for_each(|_| _ = offer_payload(&mut simulation, 1, 30_000));
        simulation.run_for(Duration::from_millis(10))?;
        assert!(!simulation.get_status(1).unwrap().timeliness.is_late(), "step={step}");
    }
    Ok(())
}

/// Slow disks confirm that the hosts are loaded, and the slices are later than the hosts' delays excuse.
fn get_view_after_late_slices(is_heavy: bool) -> Result<u64, Violation> {
    let mut config = create_wide_area_config(4);
    config.disk.sync_latency = Duration::from_millis(15)..=Duration::from_millis(20);
    config.adversaries.insert(0, create_slice_delayer(Duration::from_millis(230)));
    let mut simulation = start_steady_group(config)?;
    simulation.set_message_rate(50.0);
    if is_heavy {
        run_large_messages(&mut simulation, 1, 5)?
    } else {
        simulation.run_for(Duration::from_millis(4_500))?
    }
    Ok(get_view(&simulation))
}

/// The leader chooses the load, so it excuses nothing.
#[test]
fn replaces_a_leader_with_late_slices_under_any_load() -> TestResult {
    for is_heavy in [true, false] {
        assert!(get_view_after_late_slices(is_heavy)? > 0, "is_heavy={is_heavy}");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "the leader was replaced")]
fn keeps_a_leader_whose_slices_are_late_under_a_heavy_load() {
    assert_eq!(get_view_after_late_slices(true).unwrap(), 0, "the leader was replaced");
}
