//! The upgrade of a group whose log has the headers of earlier releases, and leaders that try to keep their rules.

use std::{sync::Arc, time::Duration};

use stockade_accountability::Governance;
use stockade_consensus::{Ledger, LedgerState};
use stockade_simulator::{Fault, Simulation, Violation};
use stockade_types::{testing::TestGroup, *};

use crate::script::*;

/// Starts a group on disks as an earlier release wrote them: one final block, which makes an epoch pending if `is_closing`,
/// and a prepared block with one message. Returns the prepared block with the result that it had under that release.
fn start_upgraded_group(is_closing: bool) -> Result<(Simulation, BlockHeader, Digest), Violation> {
    let config = create_idle_config(4);
    let group = TestGroup::with_parameters(4, config.parameters.clone());
    let (mut simulation, group_id) = (Simulation::start(config.clone())?, group.membership.group_id);
    let created_at_ms = simulation.get_unix_ms() - 2_000;
    let changes = vec![Change::SetLeaderOrder { leader_order: [3, 2, 1].map(to_replica).to_vec() }];
    let proposal = ChangeProposal { base_epoch: 0, proposer: to_replica(0), created_at_ms, changes };
    let seal_approval = |host| {
        let (key, replica) = (&group.keys[host], to_replica(host));
        let record = encode(&Record::create_approval(key, group_id, replica, proposal.clone()));
        let parent = LaneTip::empty(LaneId::main_of(replica));
        Arc::new(Batch::seal(group_id, key, 0, parent, BatchContent::Record(record.into())))
    };
    let approvals: Vec<_> = (0..if is_closing { 3 } else { 0 }).map(seal_approval).collect();
    let parent = LaneTip::empty(LaneId::main_of(to_replica(3)));
    let messages = [Arc::new(seal_chain(&mut simulation, 3, parent, [16]).remove(0))];

    let execute_block = |ledger: &mut Ledger, batches: &[Arc<Batch>], next_epoch| {
        let head = ledger.get_head();
        let header = BlockHeader {
            format_version: FORMAT_VERSION,
            group_id,
            epoch: 0,
            view: 0,
            height: head.height + 1,
            parent: head.digest,
            timestamp_ms: created_at_ms + 1_000 * head.height,
            backlog_bytes: batches.iter().map(|batch| batch.charge_bytes).sum(),
            cut: batches.iter().map(|batch| batch.to_tip()).collect(),
            next_epoch,
        };
        let block = BlockRef { epoch: 0, view: 0, height: header.height, digest: header.compute_digest() };
        ledger.execute_block(&header, block.digest, batches, &group.membership);
        (header, block, ledger.get_executed_head().summary)
    };
    let mut ledger = Ledger::new(LedgerState::from_group_id(group_id));
    let (_, block, summary) = execute_block(&mut ledger, &approvals, None);
    let certificate = group.create_certificate(block, summary);
    let final_block = ledger.finalize_block(Some(certificate.into()), None).unwrap().block;
    let mut governance = Arc::new(Governance::new(&group.membership));
    Governance::apply_block(&mut governance, &group.epochs, &final_block.header, &final_block.records);
    let next_epoch = governance.get_pending_epoch().map(Epoch::compute_digest);
    assert_eq!((next_epoch.is_some(), governance.has_version_2_rules()), (is_closing, false));

    let (header, block, summary) = execute_block(&mut ledger, &messages, next_epoch);
    let sign_prepare = |host: usize| group.keys[host].sign_statement(group_id, &PrepareStatement { block });
    let signatures = (0..3).map(|host| (to_replica(host), sign_prepare(host))).collect();
    let prepared = Arc::new(PrepareCertificate { block, signatures });
    let proposal =
        Proposal { view: 0, header: header.clone(), signature: sign_prepare(0), digest: block.digest };
    let batches = || approvals.iter().chain(&messages);
    let mut records: Vec<_> = batches().cloned().map(LogRecord::Batch).collect();
    records.extend([LogRecord::Final(final_block.clone()), LogRecord::Proposal(proposal.into())]);
    let get_tip = |lane| {
        batches().map(|batch| batch.to_tip()).find(|tip| tip.lane == lane).unwrap_or(LaneTip::empty(lane))
    };
    for host in 0..4 {
        simulation.apply_fault(Fault::Crash(host))?;
        let state = SigningState {
            incarnation: Some(0),
            last_prepare: Some(block),
            prepared: Some(prepared.clone()),
            lane_tips: LaneId::both_of(to_replica(host)).map(get_tip).to_vec(),
            ..SigningState::default()
        };
        simulation.write_disk(host, records.clone(), state);
    }
    simulation.record_first_block(0, &final_block)?;
    (0..4).try_for_each(|host| simulation.apply_fault(Fault::Restart(host)))?;
    Ok((simulation, header, summary))
}

#[test]
fn block_prepared_before_the_upgrade_keeps_its_result_and_the_rules_change_after_it() -> TestResult {
    for is_closing in [false, true] {
        let (mut simulation, header, summary) = start_upgraded_group(is_closing)?;
        wait_for_honest_members(&mut simulation, |status| status.is_ready)?;
        assert_eq!(save_message(&mut simulation, 1)?, 1);
        let blocks = simulation.get_blocks();
        assert_eq!((&blocks[1].header, blocks[1].summary.compute_digest()), (&header, summary));
        assert!(blocks[2..].iter().all(|block| block.header.states_version_2_rules()));
        assert!(simulation.get_protocol(1).unwrap().get_governance().has_version_2_rules());
        assert_eq!(get_epoch_number(&simulation), u64::from(is_closing));
    }
    Ok(())
}

#[test]
fn voters_refuse_a_new_header_with_the_earlier_rules() -> TestResult {
    for (format_version, expected) in [
        (FORMAT_VERSION, false),
        (RULES_VERSION - 1, false),
        (RULES_VERSION, true),
        (RULES_VERSION + 1, false),
    ] {
        let mut simulation = start_group(create_idle_config(4))?;
        let frames =
            FrameLog::install(&mut simulation, |sender, _, frame| sender != 0 || is_passive_frame(frame));
        simulation.run_for(Duration::from_millis(100))?;
        let header = BlockHeader { format_version, ..create_child(&get_final_header(&simulation), 0, &[]) };
        broadcast_block(&mut simulation, 0, &header, &[]);
        simulation.run_for(Duration::from_millis(200))?;
        assert_eq!(frames.is_prepared(0, &header), expected, "format_version={format_version}");
        save_message(&mut simulation, 1)?;
    }
    Ok(())
}
