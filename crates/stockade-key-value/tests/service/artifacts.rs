//! Artifacts on real links.

use std::{
    collections::BTreeMap,
    io::Read,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use stockade_node::{
    Application, ArtifactKind, ArtifactPriority, ArtifactSubscription, ArtifactVerdict, ServiceBlock,
    ServiceError, SlotId,
};
use stockade_replica::{Output, wire::Frame};

use crate::harness::{Group, Node, wait_until};

const SHARE: ArtifactKind = ArtifactKind {
    id: 1,
    max_bytes: 1 << 10,
    slot_count: 4,
    priority: ArtifactPriority::High,
    bytes_per_s: 100_000,
};
const DEALING: ArtifactKind = ArtifactKind {
    id: 2,
    max_bytes: 2 << 20,
    slot_count: 1,
    priority: ArtifactPriority::Low,
    bytes_per_s: 8_000_000,
};

struct Validator;

impl Application for Validator {
    fn validate_artifact(&self, _slot: SlotId, body: &Bytes) -> ArtifactVerdict {
        if body.starts_with(b"bad") { ArtifactVerdict::Reject } else { ArtifactVerdict::Accept }
    }

    fn get_applied_height(&self) -> Result<u64, ServiceError> {
        Ok(0)
    }

    fn apply_block(&self, _block: &ServiceBlock) -> Result<(), ServiceError> {
        Ok(())
    }

    fn create_snapshot(&self, _height: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
        Ok(Box::new(std::io::empty()))
    }

    fn restore_snapshot(&self, _: u64, _: u64, _: &mut dyn Read) -> Result<(), ServiceError> {
        Ok(())
    }
}

/// One replica's accepted artifacts of one kind, by origin and slot.
struct View(ArtifactSubscription, BTreeMap<(usize, u16), Option<Bytes>>);

impl View {
    fn new(node: &Node, kind: ArtifactKind) -> Self {
        Self(node.handle.subscribe_artifacts(kind.id).unwrap(), BTreeMap::new())
    }

    fn has_body(&mut self, key: (usize, u16), expected: Option<&[u8]>) -> bool {
        while let Some(event) = self.0.poll_event() {
            assert!(!event.body.as_ref().is_some_and(|body| body.starts_with(b"bad")), "{event:?}");
            self.1.insert((event.slot.origin.to_index(), event.slot.slot), event.body);
        }
        self.1.get(&key).map(Option::as_deref) == Some(expected)
    }
}

#[test]
fn artifacts_reach_a_member_that_their_origin_does_not_serve() {
    let group = Group::create(4, |_| {});
    let mut nodes: Vec<_> = (0..3).map(|replica| group.start_node(replica, Arc::new(Validator))).collect();
    nodes.push(group.start_filtered_node(3, Arc::new(Validator), |output| match &output {
        Output::Send { peer, frame, .. }
            if peer.to_index() == 0 && matches!(Frame::decode(frame.clone()), Ok(Frame::Response { .. })) =>
        {
            None
        }
        _ => Some(output),
    }));
    for (replica, node) in nodes.iter().enumerate() {
        let kinds = if replica == 2 { vec![SHARE] } else { vec![SHARE, DEALING] };
        node.handle.register_artifact_kinds(kinds).unwrap();
    }
    let (origin, dealing) = (&nodes[3].handle, Bytes::from(vec![9; 2 << 20]));
    let (mut shares, mut dealings) = (View::new(&nodes[0], SHARE), View::new(&nodes[0], DEALING));
    origin.publish_artifact(DEALING.id, 0, dealing.clone()).unwrap();
    origin.publish_artifact(SHARE.id, 1, "first".into()).unwrap();
    wait_until("the dealing arrives", || dealings.has_body((3, 0), Some(&dealing)));
    wait_until("the share arrives", || shares.has_body((3, 1), Some(b"first")));
    origin.publish_artifact(SHARE.id, 1, "second".into()).unwrap();
    wait_until("the share is overwritten", || shares.has_body((3, 1), Some(b"second")));
    origin.retract_artifact(DEALING.id, 0).unwrap();
    wait_until("the dealing is retracted", || dealings.has_body((3, 0), None));

    let other = &nodes[1].handle;
    other.publish_artifact(SHARE.id, 0, "good".into()).unwrap();
    wait_until("the share arrives", || shares.has_body((1, 0), Some(b"good")));
    other.publish_artifact(SHARE.id, 0, "bad".into()).unwrap();
    wait_until("the rejected share empties the slot", || shares.has_body((1, 0), None));

    let error = other.publish_artifact(SHARE.id, 0, dealing).unwrap_err();
    assert_eq!(error.to_string(), "the artifact's size 2097152 is outside the range 0 to 1024");
    group.save_message(1, "the group still orders messages");
    for status in (0..4).map(|replica| group.get_status(replica)) {
        assert!(
            status["peers"].as_array().unwrap().iter().all(|peer| peer["rejected_frame_count"] == 0),
            "{status}"
        );
    }
}

#[test]
#[ignore = "a measurement; run it with --release --nocapture"]
fn measures_the_time_until_every_member_has_an_artifact() {
    let group = Group::create(13, |_| {});
    let nodes: Vec<_> = (0..13).map(|replica| group.start_node(replica, Arc::new(Validator))).collect();
    nodes.iter().for_each(|node| node.handle.register_artifact_kinds(vec![SHARE, DEALING]).unwrap());
    group.save_message(0, "ready");
    for kind in [SHARE, DEALING] {
        let mut views: Vec<_> = nodes.iter().map(|node| View::new(node, kind)).collect();
        let measure_round = |round: u8| {
            std::thread::sleep(Duration::from_millis(300));
            let (origin, body, started_at) =
                (usize::from(round % 13), Bytes::from(vec![round; kind.max_bytes]), Instant::now());
            nodes[origin].handle.publish_artifact(kind.id, 0, body.clone()).unwrap();
            for view in &mut views {
                while !view.has_body((origin, 0), Some(&body)) {
                    std::thread::sleep(Duration::from_micros(200));
                }
            }
            started_at.elapsed()
        };
        let mut durations: Vec<_> = (0..39).map(measure_round).collect();
        durations.sort_unstable();
        println!("{} bytes: median {:.1?}, maximum {:.1?}", kind.max_bytes, durations[19], durations[38]);
    }
}

#[test]
fn kinds_beyond_the_memory_limit_are_refused() {
    let mut group = Group::create(4, |_| {});
    let mut config = group.configs[0].clone();
    config.service.socket_path = Some("service.sock".into());
    let epochs = stockade_types::GroupFile::read_from(&config.group_file).unwrap().epochs;
    let budget_bytes =
        stockade_node::MemoryBudget::from_config(&config, epochs.get_newest()).get_total_bytes();
    group.configs[0].max_memory_bytes = budget_bytes + (1 << 20);
    let node = group.start_node(0, Arc::new(Validator));
    wait_until("the replica has started", || !group.get_status(0).is_null());
    node.handle.register_artifact_kinds(vec![SHARE]).unwrap();
    let error = node.handle.register_artifact_kinds(vec![DEALING]).unwrap_err();
    assert!(error.to_string().contains("max_memory_bytes"), "{error}");
}
