//! Services whose state is diverged, foreign or stuck, and the snapshots that replace it.

use std::{
    fs,
    io::{Cursor, Read},
    sync::{Arc, Mutex},
};

use serde_json::Value;
use stockade_node::{Application, BlockOutcome, Bytes, Digest, QueryError, ServiceBlock, ServiceError};

use crate::harness::{Group, Node, create_request, enable_retention, wait_until};

#[derive(Default)]
struct State {
    height: u64,
    /// A hash chain of the payloads.
    digest: [u8; 32],
    /// A service with another salt diverges.
    salt: u8,
    reports_digests: bool,
    group_id: Option<Digest>,
    failing_payload: Option<&'static str>,
    is_down: bool,
}

#[derive(Default)]
struct HashChain(Mutex<State>);

impl HashChain {
    fn edit_state<T>(&self, edit: impl FnOnce(&mut State) -> T) -> T {
        edit(&mut self.0.lock().unwrap())
    }

    /// Behaves like a restart with an empty database.
    fn reset_state(&self) {
        self.edit_state(|state| {
            *state = State { reports_digests: state.reports_digests, ..State::default() }
        });
    }
}

impl Application for HashChain {
    fn bind_group(&self, group_id: Digest) -> Result<Digest, ServiceError> {
        self.edit_state(|state| match state.is_down {
            true => Err("stopped".into()),
            false => Ok(state.group_id.unwrap_or(group_id)),
        })
    }

    fn get_applied_height(&self) -> Result<u64, ServiceError> {
        Ok(self.edit_state(|state| state.height))
    }

    fn execute_block(&self, block: &ServiceBlock) -> Result<BlockOutcome, ServiceError> {
        let mut state = self.0.lock().unwrap();
        let payloads = block.messages.iter().map(|message| message.get_payload());
        if state.is_down
            || state.height + 1 != block.height
            || payloads.clone().any(|payload| state.failing_payload.is_some_and(|failing| payload == failing))
        {
            return Err("unexpected block".into());
        }
        for payload in payloads {
            state.digest = Digest::of_parts("test", [&state.digest[..], &[state.salt], &payload]).0;
        }
        state.height = block.height;
        Ok(BlockOutcome {
            reported_replicas: Vec::new(),
            results: block.entry_replicas.iter().map(|replica| replica.to_string().into()).collect(),
            state_digest: state.reports_digests.then(|| state.digest.to_vec().into()),
        })
    }

    fn query_state(&self, _query: &[u8]) -> Result<Bytes, QueryError> {
        Ok(self.edit_state(|state| state.digest.to_vec().into()))
    }

    fn create_snapshot(&self, _height: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
        Ok(Box::new(Cursor::new(self.edit_state(|state| state.digest))))
    }

    fn restore_snapshot(&self, height: u64, _: u64, snapshot: &mut dyn Read) -> Result<(), ServiceError> {
        self.edit_state(|state| snapshot.read_exact(&mut state.digest).map(|()| state.height = height))?;
        Ok(())
    }
}

struct Fixture {
    nodes: Vec<Node>,
    services: Vec<Arc<HashChain>>,
    group: Group,
}

impl Fixture {
    fn start(group: Group, configure: impl Fn(usize, &mut State)) -> Self {
        let services: Vec<Arc<HashChain>> = (0..4).map(|_| Arc::default()).collect();
        (0..4).for_each(|replica| services[replica].edit_state(|state| configure(replica, state)));
        let nodes = (0..4).map(|replica| group.start_node(replica, services[replica].clone())).collect();
        Self { nodes, services, group }
    }

    #[track_caller]
    fn wait_for_state(&self, replica: usize, expected: &str) -> Value {
        let mut status = Value::Null;
        wait_until(&format!("the service of replica {replica} is {expected}"), || {
            status = self.group.get_status(replica);
            status["service_state"] == expected
        });
        status
    }

    #[track_caller]
    fn wait_for_equal_heights(&self) {
        let height = self.group.save_message(0, "last")["height"].as_u64().unwrap();
        wait_until("the services have caught up", || {
            self.services.iter().all(|service| service.edit_state(|state| state.height) >= height)
        });
    }

    #[track_caller]
    fn wait_for_equal_states(&self) {
        self.wait_for_equal_heights();
        let digests =
            Vec::from_iter(self.services.iter().map(|service| service.edit_state(|state| state.digest)));
        assert_eq!(digests, [digests[0]; 4]);
    }

    /// Saves messages until the status of `replica` satisfies `is_met`.
    #[track_caller]
    fn write_until(&self, description: &str, replica: usize, is_met: impl Fn(&Value) -> bool) {
        wait_until(description, || {
            self.group.save_message(0, &"x".repeat(10_000));
            is_met(&self.group.get_status(replica))
        });
    }
}

#[test]
fn reset_service_restores_a_certified_snapshot_instead_of_its_own() {
    let mut fixture = Fixture::start(Group::create(4, enable_retention), |_, _| {});
    fixture.group.write_until_pruned(0..4, 0);
    fixture.services[3].edit_state(|state| state.salt = 1);
    let index = fixture.group.save_message(0, "diverging")["index"].as_u64().unwrap();
    fixture
        .write_until("the snapshot is disputed", 3, |status| !status["disputed_snapshot_height"].is_null());
    // The peers then no longer have the snapshots that replica 3 took before it diverged.
    fixture.group.write_until_pruned(0..3, index);
    fixture.nodes.pop();
    fixture.services[3].reset_state();
    fixture.nodes.push(fixture.group.start_node(3, fixture.services[3].clone()));
    fixture.wait_for_equal_states();
}

#[test]
fn even_split_of_the_services_is_reported_and_prunes_nothing() {
    let fixture = Fixture::start(Group::create(4, enable_retention), |replica, state| {
        state.salt = u8::from(replica >= 2);
    });
    let first = fixture.group.save_message(0, "diverging");
    // A group that agrees prunes after two snapshots, 1 MiB and 1.5 s.
    fixture.write_until("several snapshots are disputed", 0, |status| {
        status["disputed_snapshot_height"].as_u64() > Some(first["height"].as_u64().unwrap() + 256)
            && status["message_count"].as_u64() > Some(250)
            && status["block_timestamp_ms"].as_u64() > Some(first["expires_at_ms"].as_u64().unwrap() + 3_000)
    });
    for replica in 0..4 {
        wait_until("the dispute is reported", || {
            !fixture.group.get_status(replica)["disputed_snapshot_height"].is_null()
        });
        assert_eq!(fixture.group.get_status(replica)["first_index"], 0);
    }
    fixture.services[2..].iter().for_each(|service| service.reset_state());
    fixture.wait_for_equal_states();
    fixture.group.write_until_pruned(0..4, 0);
}

#[test]
fn diverged_service_stops_answering_until_it_is_reset() {
    let fixture = Fixture::start(Group::create(4, |_| {}), |replica, state| {
        (state.reports_digests, state.salt) = (true, u8::from(replica == 3));
    });
    let index = &fixture.group.save_message(2, "diverging")["index"];
    let status = fixture.wait_for_state(3, "diverged");
    assert!(status["service_error"].as_str().unwrap().contains("reset its state"), "{status}");
    assert_ne!(fixture.group.post_message(3, &create_request("refused", 60_000)).0, 200);
    assert_eq!(fixture.group.get(3, &format!("/v1/results/{index}")).0, 503);
    assert_eq!(fixture.group.post_query(3, "", 0).0, 503);
    assert_eq!(fixture.group.get_status(0)["service_state"], "current");

    fixture.services[3].reset_state();
    fixture.wait_for_equal_states();
    fixture.wait_for_state(3, "current");
    assert_eq!(fixture.group.wait_for_result(3, index), "2", "the result is the entry replica");
}

#[test]
fn reset_service_answers_although_its_earlier_snapshot_stays_disputed() {
    let group = Group::create(4, |config| config.snapshots.interval_blocks = Some(256));
    let fixture = Fixture::start(group, |replica, state| state.salt = u8::from(replica == 3));
    fixture
        .write_until("the snapshot is disputed", 3, |status| !status["disputed_snapshot_height"].is_null());
    assert_eq!(fixture.group.post_query(3, "", 0).0, 503);
    // No later snapshot can be confirmed.
    fixture.services[1..3].iter().for_each(|service| service.edit_state(|state| state.is_down = true));
    fixture.services[3].reset_state();
    wait_until("the reset service answers like a correct one", || {
        let [(status, reply), (_, expected)] = [3, 0].map(|replica| fixture.group.post_query(replica, "", 0));
        status == 200 && reply["result"] == expected["result"]
    });
    let status = fixture.group.get_status(3);
    assert!(!status["disputed_snapshot_height"].is_null(), "it answered only once the snapshot was deleted");
}

#[test]
fn service_that_restarts_from_an_earlier_wrong_state_answers_no_query() {
    for reports_digests in [false, true] {
        let interval_blocks = if reports_digests { 1 << 32 } else { 256 };
        let group = Group::create(4, |config| config.snapshots.interval_blocks = Some(interval_blocks));
        let fixture = Fixture::start(group, |replica, state| {
            (state.reports_digests, state.salt) = (reports_digests, u8::from(replica == 3));
        });
        fixture.write_until("the state is disputed", 3, |status| {
            status["service_state"] == "diverged" || !status["disputed_snapshot_height"].is_null()
        });
        // No later comparison can show the divergence.
        fixture.services[1..3].iter().for_each(|service| service.edit_state(|state| state.is_down = true));
        let height = fixture.services[3].edit_state(|state| {
            state.reports_digests = false;
            std::mem::replace(&mut state.height, 1)
        });
        wait_until("the service has caught up", || {
            fixture.services[3].edit_state(|state| state.height) > height + 1
        });
        assert_eq!(fixture.group.post_query(3, "", 0).0, 503, "reports_digests={reports_digests}");
    }
}

#[test]
fn service_that_converges_without_a_reset_returns_the_results_that_equal_those_of_the_group() {
    let fixture = Fixture::start(
        Group::create(4, |config| config.snapshots.interval_blocks = Some(1 << 32)),
        |replica, state| {
            (state.reports_digests, state.salt) = (true, u8::from(replica == 3));
        },
    );
    let index = &fixture.group.save_message(2, "diverging")["index"];
    fixture.wait_for_state(3, "diverged");
    fixture.wait_for_equal_heights();
    let digest = fixture.services[0].edit_state(|state| state.digest);
    fixture.services[3].edit_state(|state| (state.digest, state.salt) = (digest, 0));
    fixture.wait_for_state(3, "current");
    assert_eq!(fixture.group.wait_for_result(3, index), "2");
    assert_eq!(fixture.group.wait_for_result(3, &fixture.group.save_message(1, "later")["index"]), "1");
}

#[test]
fn restarted_replica_remembers_that_its_service_has_diverged() {
    let mut fixture = Fixture::start(Group::create(4, |_| {}), |replica, state| {
        (state.reports_digests, state.salt) = (true, u8::from(replica == 3));
    });
    fixture.group.save_message(2, "diverging");
    fixture.wait_for_state(3, "diverged");
    fixture.nodes.pop();
    // Without new digests, only the earlier finding shows the divergence.
    fixture.services[3].edit_state(|state| state.reports_digests = false);
    fixture.nodes.push(fixture.group.start_node(3, fixture.services[3].clone()));
    fixture.wait_for_equal_heights();
    assert_eq!(fixture.group.post_query(3, "", 0).0, 503);
    fixture.wait_for_state(3, "diverged");

    fixture.nodes.pop();
    fixture.services[3].reset_state();
    fixture.nodes.push(fixture.group.start_node(3, fixture.services[3].clone()));
    fixture.wait_for_state(3, "current");
}

#[test]
fn refuses_a_service_of_another_group_or_above_the_log() {
    let fixture = Fixture::start(Group::create(4, |_| {}), |replica, state| match replica {
        2 => state.group_id = Some(Digest([7; 32])),
        3 => state.height = 1_000_000,
        _ => {}
    });
    for (replica, cause) in [(2, "the state of group 0707"), (3, "height 1000000")] {
        let status = fixture.wait_for_state(replica, "foreign");
        assert!(status["service_error"].as_str().unwrap().contains(cause), "{status}");
        assert_ne!(fixture.group.post_message(replica, &create_request("refused", 60_000)).0, 200);
        fixture.services[replica].reset_state();
    }
    fixture.wait_for_equal_states();
}

#[test]
fn service_that_fails_on_a_block_is_never_current() {
    let fixture = Fixture::start(Group::create(4, |_| {}), |replica, state| {
        state.failing_payload = (replica == 3).then_some("poison");
    });
    let height = &fixture.group.save_message(0, "poison")["height"];
    fixture.wait_for_state(3, "failing");
    for _ in 0..20 {
        fixture.group.save_message(0, "other");
        let status = fixture.group.get_status(3);
        assert!(status["service_error"].as_str().unwrap().contains(&format!("height {height}:")), "{status}");
    }
    fixture.services[3].edit_state(|state| state.failing_payload = None);
    fixture.wait_for_state(3, "current");
}

#[test]
fn service_passes_a_damaged_block_that_its_peers_have_pruned() {
    let mut fixture = Fixture::start(Group::create(4, enable_retention), |_, _| {});
    // Without retention, replica 3 keeps the block, and without its service it takes no snapshots.
    fixture.nodes.pop();
    fixture.group.configs[3].snapshots.retention_s = None;
    fixture.services[3].edit_state(|state| state.is_down = true);
    fixture.nodes.push(fixture.group.start_node(3, fixture.services[3].clone()));
    let marker = "a payload that is damaged on one disk";
    let index = fixture.group.save_message(0, marker)["index"].as_u64().unwrap();
    fixture.group.write_until_pruned(0..3, index);
    fixture.wait_for_state(3, "down");

    let mut damaged_count = 0;
    for entry in fixture.group.configs[3].data_directory.join("log").read_dir().unwrap() {
        let path = entry.unwrap().path();
        let bytes = fs::read(&path).unwrap();
        for offset in (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(marker.as_bytes())) {
            let file = fs::File::options().write(true).open(&path).unwrap();
            std::os::unix::fs::FileExt::write_all_at(&file, b"A", offset as u64).unwrap();
            damaged_count += 1;
        }
    }
    assert!(damaged_count > 0);
    fixture.services[3].edit_state(|state| state.is_down = false);
    fixture.wait_for_equal_states();
}
