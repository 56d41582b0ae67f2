//! What a holder with a quorum of a closed epoch's keys can do to a replica that catches up.

use stockade_replica::wire::Frame;
use stockade_simulator::{Config, Fault, MembershipChange};
use stockade_types::{BlockHeader, BlockProof, BlockRef, Digest, HistoryReader, encode, testing::TestGroup};

use crate::script::*;

#[test]
fn lagging_replica_gets_the_certificates_that_one_holder_has_replaced() {
    let config = Config::new(4, 0);
    let retired = TestGroup::with_parameters(4, config.parameters.clone());
    let mut simulation = start_group(config).unwrap();
    simulation.run_until(TIMEOUT, |simulation| simulation.get_blocks().len() > 40).unwrap();
    simulation.apply_fault(Fault::ChangeMembership(MembershipChange::Replace(to_replica(3)))).unwrap();
    simulation.verify_recovery().unwrap();
    let mut forger = None;
    FrameLog::install(&mut simulation, move |sender, _, frame| {
        if let Frame::Response { body: Some(body), .. } = frame
            && let Ok((headers, mut proof)) = borsh::from_slice::<(Vec<BlockHeader>, BlockProof)>(body)
            && proof.certificate.block.epoch == 0
            && headers[0].height == 1
            && *forger.get_or_insert(sender) == sender
        {
            let block = BlockRef { view: u64::MAX, ..proof.certificate.block };
            let summary = proof.summaries.last_mut().unwrap();
            summary.root = Digest([1; 32]);
            proof.certificate = retired.create_certificate(block, summary.compute_digest());
            *body = encode(&(headers, proof)).into();
        }
        true
    });
    simulation.apply_fault(Fault::ChangeMembership(MembershipChange::Add(to_replica(4)))).unwrap();
    simulation.verify_recovery().unwrap();
    let disk = simulation.get_disk(*simulation.get_honest_members().last().unwrap());
    let has_certificate = |height| disk.read_final_block(height).unwrap().certificate.is_some();
    assert!((1..=32).any(has_certificate), "the replica stores no certificate of the closed epoch");
}
