//! Delays of followers do not replace the leader, and do not cover its own. All times are simulated.

use std::{rc::Rc, time::Duration};

use stockade_gossip::{BodyId, CodedBody, Coding, Symbol, decode_body};
use stockade_replica::wire::Frame;
use stockade_simulator::{
    Config, Fault, HostId, Simulation, Violation,
    adversaries::{Context, Outgoing, Strategy, StrategyFactory},
};
use stockade_types::{Channel, Instant};

use crate::{leader_delays::*, script::*};

/// By then a pace that was requested at [`ONSET`] has stopped rising.
const PACED_ONSET: Instant = Instant(ONSET.0 + 4_000_000);

const fn from_ms(duration_ms: u64) -> Duration {
    Duration::from_millis(duration_ms)
}

fn is_slice(frame: &Frame) -> bool {
    matches!(frame, Frame::Symbol(_))
}

fn is_body_frame(frame: &Frame) -> bool {
    matches!(frame, Frame::Symbol(_) | Frame::Response { .. })
}

/// Of 10 members, `distant_hosts` are 180 ms from the others, which are 10 ms from each other. It returns at [`ONSET`].
fn start_uneven_group(mut config: Config, distant_hosts: &[HostId]) -> Result<Simulation, Violation> {
    config.network.round_trip = from_ms(10)..=from_ms(10);
    (config.load.messages_per_s, config.load.payload_bytes) = (100.0, 8_000);
    let mut simulation = Simulation::start(config)?;
    distant_hosts.iter().for_each(|&host| set_distance(&mut simulation, host, 10, from_ms(180)));
    simulation.run_for(Duration::from_micros(ONSET.0))?;
    Ok(simulation)
}

/// Returns the time until the view ends, if that is within `timeout`.
fn measure_view_duration(simulation: &mut Simulation, timeout: Duration) -> Option<Duration> {
    let started_at = simulation.get_elapsed();
    while get_view(simulation) == 0 && simulation.get_elapsed() - started_at < timeout {
        simulation.run_for(from_ms(10)).unwrap();
    }
    (get_view(simulation) > 0).then(|| simulation.get_elapsed() - started_at)
}

/// The delay is too short to show a withholder, and makes each block wait for the distant members.
#[test]
fn keeps_a_leader_whose_nearby_followers_delay_their_slices() -> TestResult {
    let mut config = create_wide_area_config(10);
    let delayer = create_delayer(|_, frame| from_ms(170) * u32::from(is_body_frame(frame)));
    config.adversaries.extend([7, 8, 9].map(|host| (host, delayer.clone())));
    assert_eq!(measure_view_duration(&mut start_uneven_group(config, &[4, 5, 6])?, from_ms(6_000)), None);
    Ok(())
}

/// Hosts 8 and 9 are distant colluders, and the leader delays its responses, and the slices of `victims`.
#[test]
fn replaces_a_leader_that_makes_each_block_wait_for_distant_colluders() -> TestResult {
    for (victims, delay_ms) in [(1..8, 180), (1..4, 180), (1..4, 60_000)] {
        let mut config = create_wide_area_config(10);
        let delayed_hosts = victims.clone();
        config.adversaries.insert(
            0,
            create_targeted_delayer(move |_, host, frame| {
                from_ms(delay_ms)
                    * u32::from(is_body_frame(frame) && (delayed_hosts.contains(&host) || !is_slice(frame)))
            }),
        );
        let mut simulation = start_uneven_group(config, &[8, 9])?;
        let duration = measure_view_duration(&mut simulation, from_ms(1_000));
        assert!(duration.is_some(), "the leader stays: victims={victims:?}, delay_ms={delay_ms}");
    }
    Ok(())
}

/// From [`ONSET`] on, host `index + 1` gets a whole copy for `slots[index]` in place of its slice, and the other slices
/// exempt `exempt_count` slots.
#[derive(Clone)]
struct ExceedExemptions {
    slots: &'static [u8],
    exempt_count: u8,
    symbols: Vec<Symbol>,
}

impl Strategy for ExceedExemptions {
    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        match Frame::decode(outgoing.frame.clone()).unwrap() {
            Frame::Symbol(symbol) if context.now.instant >= ONSET => self.symbols.push(symbol),
            _ => context.send_frame(outgoing),
        }
    }

    fn make_progress(&mut self, context: &mut Context) {
        for symbols in std::mem::take(&mut self.symbols).chunk_by(|left, right| left.body == right.body) {
            let BodyId { source, relay_count, link_profile, .. } = symbols[0].body;
            let source_symbols = Vec::from_iter(symbols.iter().take(symbols[0].layout.source_count));
            let parts = [decode_body(&source_symbols).unwrap()];
            let encode = |coding| {
                CodedBody::encode_as(source, relay_count.into(), link_profile, coding, &parts)
                    .unwrap()
                    .symbols
            };
            let slices = encode(Coding::Relayed { exempt_count: self.exempt_count });
            for (index, slice) in slices.chunks(slices[0].layout.slice_length).enumerate() {
                let copy = self.slots.get(index).map(|&slot| encode(Coding::Whole { slot }));
                for symbol in copy.as_deref().unwrap_or(slice) {
                    let (peer, frame) = (to_replica(index + 1), symbol.frame.clone());
                    context.send_frame(Outgoing { peer, channel: Channel::Datagram, frame });
                }
            }
        }
    }
}

/// Returns for how long a leader with `strategy` stays. Its colluders, hosts 8 and 9, delay their slices, do not vote, and
/// state a delay that raises the excused time to its limit. The `full_count` hosts after the leader's are full.
fn measure_attack_beside_slow_relays(strategy: StrategyFactory, full_count: usize) -> Option<Duration> {
    let mut config = create_wide_area_config(10);
    let delayer = create_delayer(|_, frame| from_ms(170) * u32::from(is_body_frame(frame)));
    config.adversaries.extend([(0, strategy), (8, delayer.clone()), (9, delayer)]);
    (config.load.messages_per_s, config.load.payload_bytes) = (50.0, 8_000);
    let mut simulation = Simulation::start(config).unwrap();
    simulation.run_for(from_ms(2_000)).unwrap();
    (1..=full_count).for_each(|host| simulation.report_cpu_wait(host, 0.9));
    simulation.run_for(from_ms(3_000)).unwrap();
    FrameLog::install(&mut simulation, |sender, _, frame| {
        if let Some(status) = get_status_mut(frame).filter(|_| sender >= 8) {
            status.position.processing_delay_ms = u8::MAX;
            status.votes.clear();
        }
        true
    });
    measure_view_duration(&mut simulation, from_ms(4_000))
}

#[test]
fn false_delays_of_colluders_excuse_no_leader_that_delays_slices() {
    let delayer =
        create_targeted_delayer(|_, host, frame| from_ms(170) * u32::from(is_slice(frame) && host < 4));
    assert!(measure_attack_beside_slow_relays(delayer, 0).is_some());
}

/// The full hosts get their bodies in time and forward nothing, so the other members repair every body.
#[test]
#[should_panic(expected = "the leader stays")]
fn replaces_a_leader_that_sends_more_whole_copies_than_its_slices_exempt() {
    let strategy = ExceedExemptions { slots: &[0, 1, 0], exempt_count: 0, symbols: Vec::new() };
    let duration = measure_attack_beside_slow_relays(Rc::new(move || Box::new(strategy.clone())), 3);
    assert!(duration.is_some(), "the leader stays");
}

/// Starts a group whose hosts need 80 ms per block, and returns at [`PACED_ONSET`].
fn start_paced_group(config: Config) -> Result<Simulation, Violation> {
    let member_count = config.member_count;
    let mut simulation = start_loaded_group(config)?;
    (0..member_count).for_each(|host| simulation.report_cpu_wait(host, 0.55));
    simulation.run_for(PACED_ONSET - ONSET)?;
    assert!(simulation.get_status(1).unwrap().block_interval_ms > 40);
    Ok(simulation)
}

/// Returns whether `now` is within the first `duration_ms` of a period of 4 s, from [`PACED_ONSET`] on.
fn is_in_burst(now: Instant, duration_ms: u64) -> bool {
    now >= PACED_ONSET && (now - PACED_ONSET).as_millis() as u64 % 4_000 < duration_ms
}

/// Hosts 5 and 6 do not vote, and claim to be the leader's victims. No status shows the delay of host 3's slices.
#[test]
fn keeps_a_leader_on_small_hosts_whose_needed_follower_is_slow_beside_liars() -> TestResult {
    let mut config = create_wide_area_config(7);
    let lie = create_editor(|_, _, mut frame| {
        if let Some(status) = get_status_mut(&mut frame) {
            status.votes.clear();
            (status.position.is_late, status.position.is_starved, status.position.height) = (true, true, 0);
        }
        if is_body_frame(&frame) { Vec::new() } else { vec![frame] }
    });
    config.adversaries.extend([5, 6].map(|host| (host, lie.clone())));
    let delay_votes =
        |now, frame: &Frame| from_ms(900) * u32::from(is_in_burst(now, 900) && has_vote(frame, |_, _| true));
    config.adversaries.insert(3, create_delayer(delay_votes));
    assert_eq!(measure_view_duration(&mut start_paced_group(config)?, from_ms(20_000)), None);
    Ok(())
}

/// Returns for how long a leader stays that delays its responses and the slices of `victims` by 800 ms, in the first
/// `burst_ms` of every 4 s. Its colluders, hosts 8 and 9, neither vote nor relay.
fn measure_paced_attack(victims: std::ops::Range<HostId>, burst_ms: u64) -> Option<Duration> {
    let mut config = create_wide_area_config(10);
    config.load.payload_bytes = 8_000;
    let get_delay = move |now, host, frame: &Frame| {
        let is_targeted = is_body_frame(frame) && (victims.contains(&host) || !is_slice(frame));
        from_ms(800) * u32::from(is_in_burst(now, burst_ms) && is_targeted)
    };
    config.adversaries.insert(0, create_targeted_delayer(get_delay));
    let mut simulation = start_paced_group(config).unwrap();
    (8..10).for_each(|host| simulation.mark_hostile(host));
    FrameLog::install(&mut simulation, |sender, _, frame| {
        get_status_mut(frame).filter(|_| sender >= 8).into_iter().for_each(|status| status.votes.clear());
        sender < 8 || !is_body_frame(frame)
    });
    measure_view_duration(&mut simulation, from_ms(20_000))
}

#[test]
fn small_hosts_excuse_no_leader_whose_own_slices_are_late() {
    for (victims, burst_ms) in [(1..8, 4_000), (1..8, 1_000), (1..4, 4_000), (1..4, 1_000)] {
        let duration = measure_paced_attack(victims.clone(), burst_ms);
        assert!(
            duration.is_some_and(|duration| duration < from_ms(1_300)),
            "victims={victims:?}, burst_ms={burst_ms}: {duration:?}"
        );
    }
}

/// Every host, including the leader's, is slow until the interval has grown.
#[test]
fn keeps_a_leader_while_the_pace_rises() -> TestResult {
    for has_cpu_wait in [true, false] {
        let mut config = create_wide_area_config(7);
        let is_overloaded = |now: Instant| now < ONSET + from_ms(1_000);
        let delayer =
            create_delayer(move |now, frame| from_ms(400) * u32::from(is_overloaded(now) && is_slice(frame)));
        config.adversaries.insert(0, delayer);
        let mut simulation = start_loaded_group(config)?;
        simulation.run_for(from_ms(400))?;
        (0..7).filter(|_| has_cpu_wait).for_each(|host| simulation.report_cpu_wait(host, 0.8));
        assert_eq!(measure_view_duration(&mut simulation, from_ms(5_000)).is_none(), has_cpu_wait);
    }
    Ok(())
}

/// Starts a load after 3 s without one, and pauses the leader for 700 ms after `delay_ms`. Returns whether the view ends.
fn pause_leader_after_onset(simulation: &mut Simulation, delay_ms: u64) -> Result<bool, Violation> {
    simulation.set_message_rate(0.0);
    simulation.run_for(from_ms(3_000))?;
    simulation.set_message_rate(200.0);
    simulation.schedule_fault(from_ms(delay_ms), Fault::Pause(0));
    simulation.schedule_fault(from_ms(delay_ms + 700), Fault::Resume(0));
    Ok(measure_view_duration(simulation, from_ms(delay_ms + 2_000)).is_some())
}

#[test]
fn keeps_a_leader_whose_small_host_stalls_at_the_start_of_a_load() -> TestResult {
    for (has_small_hosts, delay_ms, is_replaced) in
        [(true, 1, false), (true, 1_500, false), (true, 5_000, true), (false, 1, true)]
    {
        let mut simulation = start_steady_group(Config { has_small_hosts, ..create_wide_area_config(4) })?;
        assert_eq!(
            pause_leader_after_onset(&mut simulation, delay_ms)?,
            is_replaced,
            "has_small_hosts={has_small_hosts}, delay_ms={delay_ms}"
        );
    }
    Ok(())
}

#[test]
fn replaces_a_leader_that_stalls_at_the_start_of_each_load() -> TestResult {
    let mut simulation = start_steady_group(Config { has_small_hosts: true, ..create_wide_area_config(4) })?;
    assert!(!pause_leader_after_onset(&mut simulation, 300)?);
    assert!(pause_leader_after_onset(&mut simulation, 300)?);
    Ok(())
}
