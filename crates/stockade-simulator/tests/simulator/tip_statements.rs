//! Owners that do not state their tips, or state them with other signatures than they gave the leader.

use std::time::Duration;

use stockade_replica::wire::Status;
use stockade_simulator::{Simulation, Violation};

use crate::script::*;

const HONEST_HOSTS: [usize; 2] = [1, 2];

/// Returns the group, and the p99 of the honest entries before and after `edit` applies to the statuses of each sender.
fn measure_with_edit(edit: fn(usize, &mut Status)) -> Result<(Simulation, [Duration; 2]), Violation> {
    let mut simulation = start_steady_group(create_wide_area_config(7))?;
    let measure = |simulation: &mut Simulation| {
        measure_p99(simulation, &HONEST_HOSTS, Duration::from_secs(2), |simulation| {
            [5, 6].into_iter().for_each(|host| _ = offer_payload(simulation, host, 16));
        })
    };
    let baseline = measure(&mut simulation)?;
    [5, 6].into_iter().for_each(|host| simulation.mark_hostile(host));
    FrameLog::install(&mut simulation, move |sender, _, frame| {
        get_status_mut(frame).into_iter().for_each(|status| edit(sender, status));
        true
    });
    let p99 = measure(&mut simulation)?;
    Ok((simulation, [baseline, p99]))
}

fn list_violators(simulation: &Simulation, observer: usize) -> Vec<usize> {
    let peers = simulation.get_status(observer).unwrap().peers;
    peers.iter().filter(|peer| peer.has_violated_protocol).map(|peer| peer.replica.to_index()).collect()
}

#[test]
fn unstated_tips_add_no_hop() -> TestResult {
    let (simulation, [baseline, p99]) = measure_with_edit(|_, status| status.batch = None)?;
    assert!(p99 < baseline + Duration::from_millis(25), "p99={p99:?}, baseline={baseline:?}");
    assert!(list_violators(&simulation, 1).is_empty());
    Ok(())
}

/// Host 6 makes the voters use the aggregate, from which they would subtract the false response of host 5.
#[test]
fn statement_with_a_false_response_adds_no_hop_and_is_blamed_on_its_owner() -> TestResult {
    let (simulation, [baseline, p99]) = measure_with_edit(|sender, status| match sender {
        5 => status.batch.iter_mut().for_each(|(_, signature)| signature.0[32] ^= 1),
        6 => status.batch = None,
        _ => {}
    })?;
    assert_within_bound(p99, baseline);
    assert_eq!((list_violators(&simulation, 1), get_highest_view(&simulation)), (vec![5], 0));
    Ok(())
}
