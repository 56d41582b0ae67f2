//! The reported margin is true: the group saves messages after that many members have stopped.

use std::time::Duration;

use stockade_simulator::{Fault, Simulation};

use crate::script::*;

const MEMBER_COUNT: usize = 7;
const QUORUM: usize = 5;

fn list_margins(simulation: &Simulation, hosts: std::ops::Range<usize>) -> Vec<i64> {
    hosts.map(|host| simulation.get_status(host).unwrap().count_spare_votes(QUORUM)).collect()
}

#[test]
fn margin_follows_the_links_between_other_members() -> TestResult {
    for (zones, expected_margin) in [([vec![0], vec![6]], 1), ([vec![0, 1], vec![5, 6]], 0)] {
        let mut simulation = start_steady_group(create_idle_config(MEMBER_COUNT))?;
        assert_eq!(list_margins(&simulation, 0..MEMBER_COUNT), [2; MEMBER_COUNT]);
        for [senders, receivers] in [zones.clone(), [zones[1].clone(), zones[0].clone()]] {
            simulation.apply_fault(Fault::BlockPaths { senders, receivers })?;
        }
        simulation.run_for(Duration::from_secs(20))?;
        assert_eq!(list_margins(&simulation, 0..MEMBER_COUNT), [expected_margin; MEMBER_COUNT]);
        (0..expected_margin as usize)
            .try_for_each(|index| simulation.apply_fault(Fault::Crash(4 - index)))?;
        simulation.run_for(Duration::from_secs(10))?;
        save_message(&mut simulation, 2)?;
    }
    Ok(())
}

#[test]
fn member_that_votes_for_one_block_in_25_is_no_spare_vote() -> TestResult {
    let mut config = create_wide_area_config(MEMBER_COUNT);
    for host in 5..MEMBER_COUNT {
        config.adversaries.insert(
            host,
            create_status_editor(|_, status| status.votes.retain(|vote| vote.height % 25 == 0)),
        );
    }
    let mut simulation = start_steady_group(config)?;
    for step in 0..250 {
        submit_payload(&mut simulation, 1, 16);
        simulation.run_for(Duration::from_millis(40))?;
        if step >= 125 {
            assert_eq!(list_margins(&simulation, 0..5), [0; 5], "step={step}");
        }
    }
    Ok(())
}
