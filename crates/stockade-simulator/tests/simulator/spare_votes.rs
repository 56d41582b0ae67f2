//! The reported margin is true: the group saves messages after that many members have stopped.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use stockade_consensus::{VOTES_PER_PHASE, Vote};
use stockade_replica::wire::Status;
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

/// The votes look like those of a member with a slow disk, but only later blocks release them.
#[test]
fn member_that_votes_16_blocks_late_is_no_spare_vote() {
    let mut config = create_wide_area_config(MEMBER_COUNT);
    for host in 5..MEMBER_COUNT {
        let withheld_votes = RefCell::new(BTreeMap::<_, Vec<Vote>>::new());
        let delay_votes = move |peer, status: &mut Status| {
            let mut withheld_votes = withheld_votes.borrow_mut();
            let votes = withheld_votes.entry(peer).or_default();
            votes.append(&mut status.votes);
            let is_due = |vote: &mut Vote| vote.height + 16 <= status.position.height;
            status.votes = votes.extract_if(.., is_due).take(VOTES_PER_PHASE).collect();
        };
        config.adversaries.insert(host, create_status_editor(delay_votes));
    }
    let mut simulation = start_steady_group(config).unwrap();
    for _ in 0..250 {
        submit_payload(&mut simulation, 1, 16);
        simulation.run_for(Duration::from_millis(40)).unwrap();
    }
    assert_eq!(list_margins(&simulation, 0..5), [0; 5]);
    simulation.apply_fault(Fault::Crash(4)).unwrap();
    assert!(save_message(&mut simulation, 1).is_err(), "the late votes sustain the group");
}
