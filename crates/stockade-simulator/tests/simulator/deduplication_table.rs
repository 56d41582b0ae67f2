//! An admitted message is saved or reported as dropped, and colluders cannot take the other members' entries.

use std::time::Duration;

use stockade_replica::{Admission, Precedence, wire::Frame};
use stockade_simulator::{Fault, HostId, Simulation, Violation};
use stockade_types::{Batch, BatchContent, Change, Parameters};

use crate::script::*;

const ROUNDS_PER_LIFETIME: usize = LIFETIME.as_millis() as usize / 20;

fn start_group_with_table(member_count: usize, max_live_messages: u64) -> Result<Simulation, Violation> {
    let mut config = create_wide_area_config(member_count);
    config.parameters.max_live_messages = max_live_messages;
    start_steady_group(config)
}

/// Offers `message_count` messages to each of `entries` every 20 ms. Returns how many were admitted.
fn offer_load(
    simulation: &mut Simulation,
    entries: std::ops::Range<HostId>,
    message_count: usize,
    round_count: usize,
) -> Result<u64, Violation> {
    let mut admitted_count = 0;
    for _ in 0..round_count {
        for entry in entries.clone().flat_map(|entry| std::iter::repeat_n(entry, message_count)) {
            admitted_count += u64::from(offer_payload(simulation, entry, 0) == Admission::Admitted);
        }
        simulation.run_for(Duration::from_millis(20))?;
    }
    Ok(admitted_count)
}

/// Returns the number of saved messages, once every admitted one is ordered.
fn count_saved_messages(simulation: &mut Simulation) -> Result<u64, Violation> {
    simulation.run_for(Duration::from_secs(1))?;
    Ok(simulation.get_status(0).unwrap().message_count)
}

/// Drops the batches of the replicas from `first_host` on, so that the script can write their lanes.
fn mute_lanes(simulation: &mut Simulation, first_host: HostId) {
    FrameLog::install(simulation, move |sender, _, frame| {
        get_status_mut(frame)
            .filter(|_| sender >= first_host)
            .into_iter()
            .for_each(|status| status.batch = None);
        sender < first_host || !matches!(frame, Frame::Batch(_) | Frame::OverdueBatch(_))
    });
}

/// Has `message_count` messages of a hostile `owner` ordered.
fn fill_table(simulation: &mut Simulation, owner: HostId, message_count: usize) -> TestResult {
    simulation.mark_hostile(owner);
    let messages: Vec<_> = (0..message_count).map(|_| simulation.create_message(0, LIFETIME)).collect();
    let (group_id, mut tip) = (simulation.get_epochs().get_group_id(), get_main_tip(simulation, owner));
    for messages in messages.chunks(200) {
        let content = BatchContent::Messages(messages.to_vec());
        let batch = Batch::seal(group_id, simulation.get_key(owner), 0, tip, content);
        tip = batch.to_tip();
        simulation.inject_frame(owner, 0, Frame::Batch(batch.encoding).encode());
    }
    simulation.run_until(TIMEOUT, |simulation| get_main_tip(simulation, owner) == tip)
}

#[test]
fn saves_every_admitted_message_of_a_burst_at_all_members() -> TestResult {
    let mut simulation = start_group_with_table(7, 2_000)?;
    let admitted_count = offer_load(&mut simulation, 0..7, 600, 1)?
        + offer_load(&mut simulation, 0..7, 1, ROUNDS_PER_LIFETIME * 9 / 10)?;
    assert_eq!(count_saved_messages(&mut simulation)?, admitted_count);
    assert!(admitted_count > 1_400, "admitted_count={admitted_count}");
    Ok(())
}

#[test]
#[should_panic(expected = "the burst got too little of the table")]
fn admits_a_burst_of_70_percent_of_the_table_within_3_seconds() {
    let mut simulation = start_group_with_table(7, 2_000).unwrap();
    let admitted_count = offer_load(&mut simulation, 0..7, 600, 1).unwrap()
        + offer_load(&mut simulation, 0..7, 4, 150).unwrap();
    assert_eq!(count_saved_messages(&mut simulation).unwrap(), admitted_count);
    assert!(admitted_count > 1_400, "the burst got too little of the table: admitted_count={admitted_count}");
}

#[test]
#[should_panic(expected = "the burst got too little of the reserves")]
fn admits_70_percent_of_each_reserve_at_once_after_colluders_fill_the_table() {
    let mut simulation = start_group_with_table(13, 2_600).unwrap();
    mute_lanes(&mut simulation, 9);
    (9..13).try_for_each(|owner| fill_table(&mut simulation, owner, 1_400)).unwrap();
    let filler_count = count_saved_messages(&mut simulation).unwrap();
    let admitted_count = offer_load(&mut simulation, 0..9, 70, 1).unwrap();
    assert_eq!(count_saved_messages(&mut simulation).unwrap() - filler_count, admitted_count);
    assert_eq!(admitted_count, 9 * 70, "the burst got too little of the reserves");
}

#[test]
fn honest_members_keep_their_reserves_after_colluders_fill_the_table_in_turn() -> TestResult {
    let mut simulation = start_group_with_table(13, 2_600)?;
    mute_lanes(&mut simulation, 9);
    (9..13).try_for_each(|owner| fill_table(&mut simulation, owner, 1_400))?;
    let filler_count = count_saved_messages(&mut simulation)?;
    // A reserve of 100 entries is released over one lifetime.
    let mut admitted_count = 0;
    for _ in 0..7 {
        admitted_count += offer_load(&mut simulation, 0..9, 10, 1)?;
        simulation.run_for(LIFETIME / 8)?;
    }
    assert_eq!((admitted_count, count_saved_messages(&mut simulation)? - filler_count), (9 * 70, 9 * 70));
    Ok(())
}

#[test]
fn saves_every_admitted_message_while_a_parameter_is_lowered() -> TestResult {
    let parameters = create_wide_area_config(4).parameters;
    for parameters in [
        Parameters { max_live_messages: 1_000, ..parameters.clone() },
        Parameters { max_lifetime_ms: 20_000, ..parameters },
    ] {
        let mut simulation = start_steady_group(create_wide_area_config(4))?;
        let mut admitted_count = offer_load(&mut simulation, 0..4, 300, 1)?;
        submit_approvals(&mut simulation, Change::SetParameters { parameters })?;
        admitted_count += offer_load(&mut simulation, 0..4, 1, 100)?;
        assert_eq!(
            (get_epoch_number(&simulation), count_saved_messages(&mut simulation)?),
            (1, admitted_count)
        );
    }
    Ok(())
}

/// Host 1 holds pooled entries, and is paused with admitted messages while hostile lanes fill the pool. Returns how many
/// of those were admitted, saved and reported as dropped.
fn fill_pool_beside_admitted_messages() -> Result<[u64; 3], Violation> {
    let mut simulation = start_group_with_table(7, 1_400)?;
    mute_lanes(&mut simulation, 5);
    offer_load(&mut simulation, 1..2, 60, 1)?;
    offer_load(&mut simulation, 1..2, 1, ROUNDS_PER_LIFETIME * 3 / 4)?;
    simulation.run_for(LIFETIME / 10)?;
    simulation.apply_fault(Fault::Pause(1))?;
    let admitted_count = offer_load(&mut simulation, 1..2, 10, 1)?;
    (5..7).try_for_each(|owner| fill_table(&mut simulation, owner, 600))?;
    let first_count = count_saved_messages(&mut simulation)?;
    simulation.apply_fault(Fault::Resume(1))?;
    simulation.run_for(Duration::from_secs(2))?;
    assert!(admitted_count > 0);
    let saved_count = count_saved_messages(&mut simulation)? - first_count;
    Ok([admitted_count, saved_count, simulation.get_dropped_count() as u64])
}

#[test]
fn reports_admitted_messages_that_delivery_skips() -> TestResult {
    let [admitted_count, saved_count, dropped_count] = fill_pool_beside_admitted_messages()?;
    assert_eq!((saved_count, dropped_count), (0, admitted_count));
    Ok(())
}

#[test]
#[should_panic(expected = "admitted messages were not saved")]
fn saves_admitted_messages_while_hostile_lanes_fill_the_pool() {
    let [admitted_count, saved_count, _] = fill_pool_beside_admitted_messages().unwrap();
    assert_eq!(saved_count, admitted_count, "admitted messages were not saved");
}

/// Host 1 admits the messages while its lane is stalled, and hostile lanes fill the pool before the stall ends.
#[test]
fn refuses_deferred_messages_that_delivery_would_skip() -> TestResult {
    let mut simulation = start_group_with_table(7, 1_400)?;
    mute_lanes(&mut simulation, 5);
    offer_load(&mut simulation, 1..2, 60, 1)?;
    offer_load(&mut simulation, 1..2, 1, ROUNDS_PER_LIFETIME * 3 / 4)?;
    simulation.run_for(LIFETIME / 10)?;
    save_message(&mut simulation, 2)?;
    simulation.apply_fault(Fault::BlockPaths { senders: vec![1], receivers: (0..7).collect() })?;
    simulation.run_for(Duration::from_millis(1_850))?;
    let message = simulation.create_message(0, LIFETIME);
    // A late replica refuses the first offer of a message.
    assert!((0..2).any(|_| simulation.offer_message(1, message.clone()) == Admission::Admitted));
    (5..7).try_for_each(|owner| fill_table(&mut simulation, owner, 600))?;
    simulation.apply_fault(Fault::UnblockPaths)?;
    simulation.run_for(Duration::from_secs(5))?;
    assert_eq!(
        (simulation.list_withdrawn_ids(), simulation.get_dropped_count()),
        (vec![message.get_id()], 0)
    );
    Ok(())
}

fn is_table_full(simulation: &Simulation, host: HostId) -> bool {
    simulation.get_status(host).unwrap().is_deduplication_full
}

fn offer_light_message(simulation: &mut Simulation, entry: HostId, lifetime: Duration) -> bool {
    let message = simulation.create_message(0, lifetime);
    simulation.offer_with_precedence(entry, message, Precedence::from_percent(90)) == Admission::Admitted
}

#[test]
fn admits_short_lifetimes_after_long_ones() -> TestResult {
    let mut simulation = start_group_with_table(4, 8_000)?;
    offer_load(&mut simulation, 0..4, 3, 750)?;
    simulation.run_for(Duration::from_secs(1))?;
    for step in 0..1_600 {
        let message = simulation.create_message(0, Duration::from_secs(10));
        assert_eq!(simulation.offer_message(step % 4, message), Admission::Admitted, "step={step}");
        simulation.run_for(Duration::from_millis(3))?;
    }
    Ok(())
}

#[test]
fn admits_light_clients_beside_a_greedy_one_and_reports_no_full_table() -> TestResult {
    let (mut simulation, mut admitted_count) = (start_group_with_table(4, 8_000)?, 0);
    for step in 0..60 {
        admitted_count += offer_load(&mut simulation, 0..4, 10, 10)?;
        let lifetime = if step % 8 < 4 { LIFETIME } else { Duration::from_secs(30) };
        assert!(offer_light_message(&mut simulation, step % 4, lifetime), "step={step}");
        assert!(!is_table_full(&simulation, step % 4), "step={step}");
    }
    assert!((1_000..2_500).contains(&admitted_count), "admitted_count={admitted_count}");
    assert_eq!(count_saved_messages(&mut simulation)?, admitted_count + 60);
    Ok(())
}

#[test]
fn reports_a_full_table_exactly_while_no_message_is_admitted() -> TestResult {
    let mut simulation = start_group_with_table(4, 20_000)?;
    offer_load(&mut simulation, 0..4, 2, 200)?;
    let parameters = Parameters { max_live_messages: 1_000, ..create_wide_area_config(4).parameters };
    submit_approvals(&mut simulation, Change::SetParameters { parameters })?;
    simulation.run_until(TIMEOUT, |simulation| is_table_full(simulation, 1))?;
    while is_table_full(&simulation, 1) {
        assert!(!offer_light_message(&mut simulation, 1, LIFETIME));
        assert!(simulation.get_status(1).unwrap().live_message_count >= 1_000);
        simulation.run_for(Duration::from_secs(1))?;
    }
    simulation.run_for(Duration::from_secs(1))?;
    assert!(offer_light_message(&mut simulation, 1, LIFETIME));
    Ok(())
}
