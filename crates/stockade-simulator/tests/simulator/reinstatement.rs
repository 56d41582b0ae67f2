//! The simulated operators keep a quorum, as the command line does.

use stockade_simulator::{Config, Fault, MembershipChange};

use crate::script::*;

#[test]
fn second_reinstatement_waits_until_the_first_member_has_rejoined() -> TestResult {
    let mut simulation = start_group(Config::new(4, 0))?;
    simulation.apply_fault(Fault::Crash(2))?;
    for host in [2, 0] {
        simulation.apply_fault(Fault::ChangeMembership(MembershipChange::Reinstate(to_replica(host))))?;
    }
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.get_epochs().get_newest().epoch.number, 1);
    simulation.verify_recovery().map(drop)
}
