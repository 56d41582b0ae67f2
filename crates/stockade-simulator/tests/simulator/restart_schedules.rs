//! Random power losses and short rollbacks on slow disks, so that most starts have forgotten a reserved statement.

use std::time::Duration;

use stockade_simulator::{Fault, MembershipChange, Simulation, adversaries::find_strategy};

use crate::script::*;

/// The checkers fail the run on a lost or repeated message, a stale read barrier, or a proof against an honest member.
fn run_schedule(seed: u64) -> TestResult {
    let mut random = fastrand::Rng::with_seed(seed);
    let member_count = [4, 4, 7][random.usize(..3)];
    let mut config = create_wide_area_config(member_count);
    config.seed = seed;
    // The first leader is hostile, alone or with a colluder. Beside `f` of them, a rollback that needs a rejoin can end the quorum.
    let hostile_count = if member_count == 7 { random.usize(..3) } else { 0 };
    let strategy = ["equivocate", "select-peers", "replay-frames", "censor-lanes"][random.usize(..4)];
    config.adversaries.extend((0..hostile_count).map(|host| (host, find_strategy(strategy).unwrap())));
    config.disk.sync_latency = Duration::from_millis(5)..=Duration::from_millis(random.u64(10..250));
    let mut simulation = Simulation::start(config)?;
    wait_for_honest_members(&mut simulation, |status| status.is_ready)?;
    let loss_probability = [0.0, 0.05][random.usize(..2)];
    simulation.apply_fault(Fault::Degrade { loss_probability, jitter: Duration::from_millis(10) })?;
    simulation.set_message_rate([0.0, 5.0, 100.0][random.usize(..3)]);
    let (mut token, rollback_step) = (0, random.usize(..5));
    for step in 0..20 {
        let host = random.usize(hostile_count..member_count);
        let mut crashed_hosts: Vec<_> = match random.usize(..4) {
            0 => (0..member_count).filter(|_| random.bool()).collect(),
            1 => (0..member_count).collect(),
            _ => vec![host],
        };
        if step == rollback_step {
            simulation.apply_fault(Fault::BackUpDisk(host))?;
            simulation.run_for(Duration::from_millis(random.u64(..200)))?;
            simulation.apply_fault(Fault::RestoreDisk { host, is_exposed: true })?;
            crashed_hosts = vec![host];
        } else if step == 5 && seed % 2 == 1 {
            simulation.apply_fault(Fault::ChangeMembership(MembershipChange::Rekey(to_replica(host))))?;
        }
        crashed_hosts.iter().try_for_each(|&host| simulation.apply_fault(Fault::Crash(host)))?;
        crashed_hosts.iter().try_for_each(|&host| simulation.apply_fault(Fault::Restart(host)))?;
        for _ in 0..random.usize(1..30) {
            token += 1;
            simulation.apply_fault(Fault::RequestBarrier { host: random.usize(..member_count), token })?;
            simulation.run_for(Duration::from_millis(random.u64(..120)))?;
        }
        if step == rollback_step {
            // The rollback is a fault of its own, so the next crash must not remove the statements that expose it.
            wait_for_honest_members(&mut simulation, |status| status.is_ready)?;
        }
    }
    simulation.verify_recovery().map(drop)
}

#[test]
fn random_restarts_lose_no_message_and_convict_no_member() {
    for seed in 0..8 {
        run_schedule(seed).unwrap();
    }
}
