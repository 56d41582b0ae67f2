//! Hostile input to the divergence monitor, the download and the artifact pool.

use std::time::Duration;

use bytes::Bytes;
use stockade_gossip::Outcome;
use stockade_types::{Digest, Instant, MemberSet, ReplicaId, encode, testing::TestGroup};

use super::*;
use crate::{ArtifactContent, CatchUpFrame, CatchUpRequest};

const KIND: ArtifactKind = ArtifactKind {
    id: 7,
    max_bytes: 2048,
    slot_count: 2,
    priority: ArtifactPriority::High,
    bytes_per_s: 10_240,
};

fn to_id(index: usize) -> ReplicaId {
    ReplicaId::from_index(index)
}

#[test]
fn f_members_can_neither_mark_a_service_as_diverged_nor_clear_the_mark() {
    let (group, mut monitor) = (TestGroup::new(7), DivergenceMonitor::default());
    let (peers, thresholds) = ((1..7).map(to_id).collect(), group.membership.thresholds);
    let mut compare_states = |height, peer_states: &[u8]| {
        let create_sample =
            |state| StateSample { height, state_digest: Some(Digest([state; 32])), ..StateSample::default() };
        monitor.add_sample(create_sample(0), peers);
        for (index, &state) in peer_states.iter().enumerate() {
            monitor.handle_samples(to_id(index + 1), &[create_sample(state); 3], None);
        }
        monitor.compare_samples(peers, thresholds);
        monitor.get_diverged_height()
    };
    assert_eq!(compare_states(1, &[1, 1]), None);
    assert_eq!(compare_states(2, &[1, 2, 3]), Some(2));
    assert_eq!(compare_states(3, &[0, 0, 0]), Some(2));
    assert_eq!(compare_states(4, &[0, 0, 0, 0, 1, 1]), None);
}

#[test]
fn download_accepts_only_the_certified_manifest_and_its_chunks() {
    let manifest = SnapshotManifest {
        format_version: SNAPSHOT_FORMAT_VERSION,
        height: 16,
        epoch: 1,
        replica_bytes: 5,
        service_bytes: None,
        chunk_digests: vec![compute_chunk_digest(b"state")],
    };
    let (now, mut download) = (Instant(0), Download::new(Instant(0), manifest.compute_id()));
    let forged = SnapshotManifest { chunk_digests: vec![compute_chunk_digest(b"wrong")], ..manifest.clone() };
    assert_eq!(download.handle_response(now, None, encode(&forged).into()).0, Outcome::Invalid);
    assert_eq!(download.handle_response(now, None, encode(&manifest).into()).0, Outcome::Delivered);
    download.set_missing_chunks(now, vec![0]);
    assert_eq!(download.handle_response(now, Some(0), "wrong".into()).0, Outcome::Invalid);
    assert!(!download.take_completion(1));
    assert_eq!(download.handle_response(now, Some(0), "state".into()).0, Outcome::Delivered);
    assert_eq!([0, 1, 1].map(|epoch| download.take_completion(epoch)), [false, true, false]);
}

/// Replica 0 of seven.
fn create_pool() -> ArtifactPool {
    let mut pool = ArtifactPool::new(to_id(0));
    pool.register_kinds(ArtifactKinds::new(vec![KIND]).unwrap());
    pool.set_members((1..7).map(to_id).collect(), 3);
    (1..7).for_each(|peer| pool.reset_link(Instant(0), to_id(peer), true));
    pool
}

fn get_slot(origin: usize) -> SlotId {
    SlotId { kind: KIND.id, origin: to_id(origin), slot: 0 }
}

fn advertise_body(pool: &mut ArtifactPool, now: Instant, peer: usize, slot: SlotId, body: Option<&[u8]>) {
    pool.handle_adverts(now, to_id(peer), &[(slot, body.map(ArtifactContent::from_body))]);
}

/// Answers the slot's need from `peer`, and returns the digest of the response.
fn deliver_body(
    pool: &mut ArtifactPool,
    now: Instant,
    peer: usize,
    slot: SlotId,
    body: &[u8],
) -> Option<Digest> {
    let is_for_slot = |(request, _)| match request {
        CatchUpRequest::Artifact { slot: needed, digest } if needed == slot => Some(digest),
        _ => None,
    };
    let digest = pool.collect_needs(now).into_iter().find_map(is_for_slot)?;
    assert_eq!(
        pool.handle_response(now, to_id(peer), slot, digest, Bytes::copy_from_slice(body)),
        Outcome::Delivered
    );
    Some(ArtifactContent::from_body(body).digest)
}

fn take_changes(pool: &mut ArtifactPool) -> Vec<Option<Bytes>> {
    let get_body =
        |output| if let ServiceOutput::ArtifactChanged { body, .. } = output { Some(body) } else { None };
    pool.outputs.drain(..).filter_map(get_body).collect()
}

#[test]
fn f_relays_cannot_write_a_slot_and_f_plus_one_can_until_they_retract() {
    let (mut pool, now, slot) = (create_pool(), Instant(0), get_slot(6));
    [1, 2].into_iter().for_each(|relay| advertise_body(&mut pool, now, relay, slot, Some(b"share")));
    assert!(pool.collect_needs(now).is_empty());
    advertise_body(&mut pool, now, 3, slot, Some(b"share"));
    assert_eq!(pool.collect_needs(now)[0].1.holders, (1..4).map(to_id).collect::<MemberSet>());
    let digest = ArtifactContent::from_body(b"share").digest;
    assert_eq!(pool.handle_response(now, to_id(1), slot, digest, "forged".into()), Outcome::Invalid);
    deliver_body(&mut pool, now, 2, slot, b"share").unwrap();
    pool.handle_verdict(now, slot, digest, ArtifactVerdict::Accept);

    pool.handle_subscription(now, to_id(4), &[KIND.id]);
    pool.send_adverts(now + Duration::from_secs(1), |_, frame| {
        assert!(!matches!(frame, CatchUpFrame::Adverts(_)), "a second-hand artifact is not relayed");
        true
    });
    advertise_body(&mut pool, now, 3, slot, None);
    assert_eq!(take_changes(&mut pool), [Some("share".into()), None]);
}

#[test]
fn flooding_origin_gets_its_quota_and_displaces_nobody() {
    let (mut pool, mut fetch_count) = (create_pool(), 0);
    for step in 0..10_000u64 {
        let (now, body) = (Instant(step * 1_000), step.to_le_bytes());
        advertise_body(&mut pool, now, 1, get_slot(1), Some(&body));
        if let Some(digest) = deliver_body(&mut pool, now, 1, get_slot(1), &body) {
            pool.handle_verdict(now, get_slot(1), digest, ArtifactVerdict::Reject);
            fetch_count += 1;
        }
    }
    // The burst of four minimum charges, and ten per second.
    assert_eq!(fetch_count, 4 + 99);
    advertise_body(&mut pool, Instant(10_000_000), 2, get_slot(2), Some(b"share"));
    assert!(deliver_body(&mut pool, Instant(10_000_000), 2, get_slot(2), b"share").is_some());
}

#[test]
fn ignores_adverts_beyond_the_registered_kinds() {
    let (mut pool, now, slot) = (create_pool(), Instant(0), get_slot(1));
    for slot in [SlotId { kind: 8, ..slot }, SlotId { slot: 2, ..slot }, get_slot(0), get_slot(100)] {
        (1..7).for_each(|peer| advertise_body(&mut pool, now, peer, slot, Some(b"share")));
    }
    advertise_body(&mut pool, now, 1, slot, Some(&[0; 2049]));
    assert!(pool.collect_needs(now).is_empty());
}

#[test]
fn accepts_the_newer_artifact_of_an_origin_that_overwrote_the_slot_and_asks_again_after_a_deferral() {
    let (mut pool, now, slot) = (create_pool(), Instant(0), get_slot(1));
    advertise_body(&mut pool, now, 1, slot, Some(b"old"));
    let digest = deliver_body(&mut pool, now, 1, slot, b"new").unwrap();
    pool.handle_verdict(now, slot, digest, ArtifactVerdict::Defer);
    advertise_body(&mut pool, now, 1, slot, Some(b"new"));
    assert!(take_changes(&mut pool).is_empty());
    pool.repeat_deferred_validations(now + Duration::from_secs(1));
    assert!(matches!(pool.outputs[..], [ServiceOutput::ValidateArtifact { .. }]));
    pool.handle_verdict(now, slot, digest, ArtifactVerdict::Accept);
    assert_eq!(take_changes(&mut pool), [Some("new".into())]);
    assert!(pool.collect_needs(now).is_empty());
}

#[test]
fn artifact_outlives_a_crash_of_its_origin_but_not_a_restart_without_it() {
    let (mut pool, now, slot) = (create_pool(), Instant(0), get_slot(1));
    advertise_body(&mut pool, now, 1, slot, Some(b"share"));
    let digest = deliver_body(&mut pool, now, 1, slot, b"share").unwrap();
    pool.handle_verdict(now, slot, digest, ArtifactVerdict::Accept);
    pool.reset_link(now, to_id(1), false);
    pool.send_adverts(now + Duration::from_secs(60), |_, _| true);
    assert_eq!(take_changes(&mut pool), [Some("share".into())]);
    pool.reset_link(now + Duration::from_secs(60), to_id(1), true);
    pool.send_adverts(now + Duration::from_secs(80), |_, _| true);
    assert_eq!(take_changes(&mut pool), [None]);
}

#[test]
fn member_that_is_cut_off_from_the_origin_gets_each_overwrite_from_the_relays() {
    let (mut pool, now, slot) = (create_pool(), Instant(0), get_slot(1));
    advertise_body(&mut pool, now, 1, slot, Some(b"before the cut"));
    assert_eq!(pool.collect_needs(now).len(), 1);
    pool.reset_link(now, to_id(1), false);
    for (step, body) in (1..).zip([&b"first"[..], b"second", b"third"]) {
        let now = now + step * Duration::from_millis(500);
        // A relay advertises nothing while it fetches the origin's new artifact.
        (2..5).for_each(|relay| advertise_body(&mut pool, now, relay, slot, None));
        assert!(pool.collect_needs(now).is_empty());
        (2..5).for_each(|relay| advertise_body(&mut pool, now, relay, slot, Some(body)));
        let digest = deliver_body(&mut pool, now, 2, slot, body).unwrap();
        pool.handle_verdict(now, slot, digest, ArtifactVerdict::Accept);
    }
    let changes = pool.outputs.iter().filter_map(|output| match output {
        ServiceOutput::ArtifactChanged { body, .. } => Some(body.as_deref()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(changes), [&b"first"[..], b"second", b"third"].map(Some));
}

#[test]
fn learner_does_not_attest_an_artifact_until_it_is_a_member() {
    let (mut pool, now, slot) = (create_pool(), Instant(0), get_slot(6));
    pool.reset_link(now, to_id(7), true);
    [1, 2, 7].into_iter().for_each(|relay| advertise_body(&mut pool, now, relay, slot, Some(b"share")));
    assert!(pool.collect_needs(now).is_empty());
    pool.set_members((1..8).map(to_id).collect(), 3);
    assert_eq!(pool.collect_needs(now).len(), 1);
}

#[test]
fn promoted_learner_is_asked_to_restate_its_adverts() {
    let (mut pool, now) = (create_pool(), Instant(0));
    pool.reset_link(now, to_id(7), true);
    pool.send_adverts(now, |_, _| true);
    for expected_count in [1, 0] {
        let mut subscription_count = 0;
        pool.set_members((1..8).map(to_id).collect(), 3);
        pool.send_adverts(now, |peer, frame| {
            subscription_count +=
                usize::from(peer == to_id(7) && matches!(frame, CatchUpFrame::Subscription(_)));
            true
        });
        assert_eq!(subscription_count, expected_count);
    }
}

#[test]
fn artifact_that_returns_to_its_earlier_content_is_fetched_again() {
    let (mut pool, slot, later) = (create_pool(), get_slot(1), Instant(1_000));
    advertise_body(&mut pool, Instant(0), 1, slot, Some(b"first"));
    assert_eq!(pool.collect_needs(Instant(0)).len(), 1);
    advertise_body(&mut pool, later, 1, slot, Some(b"second"));
    advertise_body(&mut pool, later, 1, slot, Some(b"first"));
    for body in [&b"second"[..], b"first"] {
        let digest = deliver_body(&mut pool, later, 1, slot, body).unwrap();
        pool.handle_verdict(later, slot, digest, ArtifactVerdict::Accept);
    }
    assert_eq!(take_changes(&mut pool).pop(), Some(Some("first".into())));
}
