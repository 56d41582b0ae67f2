//! A hostile leader and its colluders try to raise latency without a view change. The tests
//! assert promise 2. See `journal/independent-attack-coded-path.md`. All times are simulated.

use std::{rc::Rc, time::Duration};

use stockade_consensus::Phase;
use stockade_replica::{
    Admission, Protocol,
    wire::{Control, Frame},
};
use stockade_simulator::{Config, Simulation, Violation, adversaries::*};
use stockade_types::{Batch, Channel, Instant, MAX_PAYLOAD_BYTES, Message, Parameters};

use crate::script::*;

const MEMBER_COUNT: usize = 13;
const LEADER: usize = 0;
const HOSTILE_HOSTS: [usize; 4] = [LEADER, 10, 11, 12];
const VICTIMS: [usize; 4] = [1, 2, 3, 4];
const ATTACK_START: Instant = Instant(4_000_000);
const LARGE_MESSAGE_INTERVAL: Duration = Duration::from_millis(900);

#[derive(Clone, Copy, Debug, Default)]
struct Attack {
    /// The victims get no proposals, symbols or responses from hostile members.
    starves_victims: bool,
    /// Every commit certificate then needs all honest members.
    withholds_commit_votes: bool,
    /// The payload that the leader submits every `LARGE_MESSAGE_INTERVAL`.
    large_message_bytes: Option<usize>,
    /// The round trip between the leader's colluders and the honest members.
    colluder_round_trip_ms: Option<u64>,
}

struct Attacker {
    attack: Attack,
    next_large_message: Instant,
}

impl Strategy for Attacker {
    fn rewrite_frame(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        let now = context.now.instant;
        if now < ATTACK_START {
            return context.send_frame(outgoing);
        }
        if self.attack.withholds_commit_votes {
            outgoing.frame = edit_frame(outgoing.frame, |frame| {
                if let Frame::Control { body: Control::Status(status), .. } = frame {
                    status.votes.retain(|vote| vote.phase == Phase::Prepare);
                }
            });
        }
        let is_starved = self.attack.starves_victims && VICTIMS.contains(&outgoing.peer.to_index());
        let carries_block = matches!(
            Frame::decode(outgoing.frame.clone()).unwrap(),
            Frame::Symbol(_) | Frame::Response { .. } | Frame::Control { body: Control::Proposal(_), .. }
        );
        if !(is_starved && carries_block) {
            context.send_frame(outgoing);
        }
    }

    fn make_progress(&mut self, context: &mut Context) {
        let now = context.now;
        if let Some(payload_bytes) = self.attack.large_message_bytes
            && context.identity.replica.to_index() == LEADER
            && now.instant >= self.next_large_message
        {
            self.next_large_message = now.instant + LARGE_MESSAGE_INTERVAL;
            let group_id = context.identity.epochs.get_group_id();
            let nonce = now.instant.0.to_le_bytes();
            let message = Message::new(group_id, &nonce, now.unix_ms + 9_000, &vec![0; payload_bytes]);
            context.replica.submit_message(now, message.unwrap(), Default::default());
        }
    }
}

fn start_attack(attack: Attack, messages_per_s: f64) -> Result<Simulation, Violation> {
    let mut config = Config::new(MEMBER_COUNT, 1);
    config.parameters = Parameters::for_new_group();
    config.network.round_trip = Duration::from_millis(100)..=Duration::from_millis(100);
    config.load.messages_per_s = messages_per_s;
    config.load.payload_bytes = 6_000;
    config.load.uses_hostile_entries = false;
    for host in HOSTILE_HOSTS {
        let create_attacker =
            move || -> Box<dyn Strategy> { Box::new(Attacker { attack, next_large_message: ATTACK_START }) };
        config.adversaries.insert(host, Rc::new(create_attacker));
    }
    let mut simulation = Simulation::start(config)?;
    for colluder in HOSTILE_HOSTS.into_iter().filter(|&host| host != LEADER) {
        let Some(round_trip_ms) = attack.colluder_round_trip_ms else { break };
        for host in (0..MEMBER_COUNT).filter(|host| !HOSTILE_HOSTS.contains(host)) {
            simulation.set_round_trip(host, colluder, Duration::from_millis(round_trip_ms));
        }
    }
    Ok(simulation)
}

/// Returns the p99 latency from 4 s after the start of `attack`.
fn measure_attack(attack: Attack) -> Result<Duration, Violation> {
    let mut simulation = start_attack(attack, 50.0)?;
    simulation.run_for(Duration::from_secs(8))?;
    let entries = simulation.get_honest_members();
    measure_p99(&mut simulation, &entries, Duration::from_secs(4), |_| {})
}

fn check_attack(attack: Attack) {
    assert_within_bound(measure_attack(attack).unwrap(), measure_attack(Attack::default()).unwrap());
}

const LOADING_ATTACK: Attack = Attack {
    starves_victims: true,
    withholds_commit_votes: true,
    large_message_bytes: Some(500_000),
    colluder_round_trip_ms: None,
};

#[test]
fn leader_that_starves_f_members_under_large_messages_stays_within_the_bound() {
    check_attack(LOADING_ATTACK);
}

#[test]
fn starving_leader_with_distant_colluders_stays_within_the_bound() {
    check_attack(Attack { colluder_round_trip_ms: Some(600), ..LOADING_ATTACK });
}

/// Host 1 has a load of `payload_bytes` per block.
fn check_omission_of_large_messages(payload_bytes: usize) {
    let mut simulation = start_steady_group(create_wide_area_config(4)).unwrap();
    FrameLog::install(
        &mut simulation,
        |_, _, frame| !matches!(frame, Frame::Batch(encoding) if Batch::decode_header(encoding).unwrap().lane.is_bulk()),
    );
    (1..4).for_each(|entry| _ = submit_payload(&mut simulation, entry, 40_000));
    run_load(&mut simulation, &[1], payload_bytes, 500).unwrap();
    assert!(get_highest_view(&simulation) > 0, "the leader still omits the large messages after 20 s");
}

#[test]
fn replaces_a_leader_that_omits_the_large_messages_of_all_members() {
    check_omission_of_large_messages(16);
}

/// Two members fill both of their lanes, so the largest messages wait longer than a leader without contention may take.
#[test]
fn no_member_accuses_an_honest_leader_whose_large_messages_wait_behind_filler() -> TestResult {
    let mut config = create_wide_area_config(7);
    config.parameters.capacity_bytes_per_s = 1_000_000;
    let mut simulation = start_steady_group(config)?;
    for step in 0..300 {
        for (filler, payload_bytes) in [(5, 30_000), (6, 30_000), (5, MAX_PAYLOAD_BYTES), (6, 1_500_000)] {
            let is_due = payload_bytes == 30_000 || step % 20 == 0;
            while is_due && offer_payload(&mut simulation, filler, payload_bytes) == Admission::Admitted {}
        }
        if step == 10 {
            for (entry, payload_bytes) in [(1, MAX_PAYLOAD_BYTES), (2, MAX_PAYLOAD_BYTES), (3, 40_000)] {
                assert_eq!(offer_payload(&mut simulation, entry, payload_bytes), Admission::Admitted);
            }
        }
        simulation.run_for(Duration::from_millis(100))?;
        (1..5)
            .for_each(|host| assert_eq!(simulation.get_status(host).unwrap().suspicion, None, "step={step}"));
    }
    Ok(())
}

#[test]
fn replaces_a_leader_that_omits_large_messages_under_load_within_20_seconds() {
    check_omission_of_large_messages(20_000);
}

/// It orders only overdue batches: about 30 of 150 kB per second and lane.
#[test]
fn replaces_a_leader_that_holds_every_lane_at_the_overdue_rate() {
    let mut simulation = start_steady_group(create_wide_area_config(4)).unwrap();
    FrameLog::install(&mut simulation, |_, _, frame| !matches!(frame, Frame::Batch(_)));
    for _ in 0..375 {
        (1..4).for_each(|entry| _ = offer_payload(&mut simulation, entry, 6_000));
        offer_payload(&mut simulation, 0, 16);
        simulation.run_for(Duration::from_millis(40)).unwrap();
    }
    assert!(get_highest_view(&simulation) > 0, "the leader still throttles every lane after 15 s");
}

/// Host 1 admits a burst of 50 messages of 30 kB. `is_dropped` gets the sender, the channel and each frame to the leader.
fn check_burst_latency(is_dropped: fn(usize, Channel, Frame) -> bool) {
    let mut config = create_wide_area_config(4);
    config.parameters.capacity_bytes_per_s = 32_000_000;
    let mut simulation = start_steady_group(config).unwrap();
    simulation.set_frame_filter(move |envelope| {
        let frame = Frame::decode(envelope.frame.clone()).unwrap();
        envelope.receiver != LEADER || !is_dropped(envelope.sender, envelope.channel, frame)
    });
    (0..50).for_each(|_| assert_eq!(offer_payload(&mut simulation, 1, 30_000), Admission::Admitted));
    simulation.run_for(Duration::from_secs(10)).unwrap();
    assert_eq!(simulation.get_status(1).unwrap().message_count, 50, "the burst is not saved after 10 s");
}

#[test]
fn saves_a_burst_within_10_seconds_under_an_honest_leader() {
    check_burst_latency(|_, _, _| false);
}

#[test]
fn saves_a_burst_within_10_seconds_although_the_leader_drops_the_batches_of_its_lane() {
    check_burst_latency(|sender, _, frame| sender == 1 && matches!(frame, Frame::Batch(_)));
}

/// The leader orders only the overdue chains, for which every member is a witness.
#[test]
#[should_panic(expected = "the burst is not saved after 10 s")]
fn saves_a_burst_within_10_seconds_although_the_leader_also_drops_forwarded_batches() {
    check_burst_latency(|sender, channel, frame| match frame {
        Frame::Batch(_) => sender == 1,
        Frame::OverdueBatch(_) => channel != Channel::Protected,
        _ => false,
    });
}

/// Runs each attack for 20 s and prints the view and the latency of the last 12 s.
#[test]
#[ignore = "a measurement; run it with --profile simulation --nocapture"]
fn measure_latency_under_tolerated_leaders() -> TestResult {
    let starving = Attack { starves_victims: true, ..Attack::default() };
    let abstaining = Attack { withholds_commit_votes: true, ..starving };
    let distant = Attack { colluder_round_trip_ms: Some(600), ..LOADING_ATTACK };
    for attack in [Attack::default(), starving, abstaining, LOADING_ATTACK, distant] {
        let mut simulation = start_attack(attack, 300.0)?;
        simulation.run_for(Duration::from_secs(20))?;
        let end = simulation.get_completion_count();
        let mut latencies: Vec<_> =
            (end - 3_600..end).filter_map(|index| Some(simulation.get_completion(index)?.latency)).collect();
        latencies.sort();
        let [p50, p99] = [50, 99].map(|percentile| latencies[latencies.len() * percentile / 100].as_millis());
        let view = simulation.get_status(VICTIMS[0]).unwrap().view;
        println!("view {view}, p50 {p50} ms, p99 {p99} ms, {} saved: {attack:?}", latencies.len());
    }
    Ok(())
}
