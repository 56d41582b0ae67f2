//! A follower whose only configured upstream is a mock, which falsifies the blocks of a real member, and forges results.

#![expect(
    clippy::ptr_arg,
    reason = "every falsification has the signature of those that add or remove items"
)]

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use borsh::BorshDeserialize;
use futures_util::{StreamExt, stream::BoxStream};
use nix::sys::signal::Signal;
use serde_json::Value;
use stockade_client::{
    Client, ClientConfig,
    proto::{
        self, BlockItem,
        replication_client::ReplicationClient,
        replication_server::{Replication, ReplicationServer},
    },
};
use stockade_node::{Bytes, read_key_file};
use stockade_test_support::wait_for_value;
use stockade_types::*;
use tonic::{Request, Response, Status, transport::Server};

use crate::{
    backup_ranges::{wait_until_served, wait_until_synced},
    disaster::{PLAN_OPTIONS, back_up_replica, complete_recovery, delete_data, stop_all},
    followers::FOLLOWER,
    harness::*,
    recovery::damage_pattern,
    retired_keys::replace_key,
};

pub const MOCK: usize = 10;

/// Edits the items of one page, and returns how long to delay it.
pub type Falsification = fn(&mut Vec<BlockItem>) -> Duration;

/// Edits a record and its batches below the follower's head. The last argument has the batches of the preceding block.
pub type RecordFalsification = fn(&mut FinalBlock, &mut Vec<Bytes>, &[Arc<Batch>]);

/// The records and batches by height.
struct MockHistory(BTreeMap<u64, (Arc<FinalBlock>, Vec<Bytes>)>);

impl HistoryReader for MockHistory {
    fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
        Some(self.0.get(&height)?.0.clone())
    }

    fn read_batches(&self, height: u64, batch_indexes: Range<usize>) -> Option<Vec<Bytes>> {
        Some(self.0.get(&height)?.1.get(batch_indexes)?.to_vec())
    }
}

#[derive(Clone)]
pub struct MockUpstream {
    member_address: String,
    /// Its only follower is the relayed process.
    client: Client,
    pub record_falsification: Arc<Mutex<RecordFalsification>>,
    pub falsification: Arc<Mutex<Falsification>>,
    /// A stream fails at the first header in this range, and no other call returns these blocks.
    pub refused_heights: Arc<Mutex<Range<u64>>>,
    /// Of each request for blocks below the follower's head.
    pub first_heights: Arc<Mutex<Vec<u64>>>,
    /// The responses to such requests that `record_falsification` has changed.
    pub falsified_response_count: Arc<AtomicUsize>,
    page_count: Arc<AtomicUsize>,
    /// The responses to requests for certificates and for results.
    result_responses: Arc<Mutex<[Vec<u8>; 2]>>,
    certificate_request_count: Arc<AtomicUsize>,
}

#[tonic::async_trait]
impl Replication for MockUpstream {
    type SubscribeBlocksStream = BoxStream<'static, Result<proto::BlockPage, Status>>;

    async fn subscribe_blocks(
        &self,
        request: Request<proto::BlocksRequest>,
    ) -> Result<Response<Self::SubscribeBlocksStream>, Status> {
        let &proto::BlocksRequest { first_height, last_height } = request.get_ref();
        self.first_heights.lock().unwrap().extend((last_height < u64::MAX).then_some(first_height));
        let refused_heights = self.refused_heights.lock().unwrap().clone();
        let channel =
            tonic::transport::Endpoint::from_shared(self.member_address.clone()).unwrap().connect_lazy();
        let pages =
            ReplicationClient::new(channel).subscribe_blocks(request.into_inner()).await?.into_inner();
        let (falsify, page_count) = (*self.falsification.lock().unwrap(), self.page_count.clone());
        let falsify_page = move |page: Result<proto::BlockPage, Status>| {
            page_count.fetch_add(1, Ordering::Relaxed);
            let refused_heights = refused_heights.clone();
            async move {
                let Ok(proto::BlockPage { items: encoding }) = page else { return vec![page] };
                let mut items = Vec::new();
                let mut unread = &encoding[..];
                while !unread.is_empty() {
                    items.push(BlockItem::deserialize(&mut unread).unwrap());
                }
                tokio::time::sleep(falsify(&mut items)).await;
                let refused_index = items.iter().position(|item| {
                    matches!(item, BlockItem::Header { header, .. } if refused_heights.contains(&header.height))
                });
                items.truncate(refused_index.unwrap_or(usize::MAX));
                let mut refusal = Status::out_of_range("the mock refuses this height");
                refusal.metadata_mut().insert(proto::ERROR_CODE_HEADER, "pruned".parse().unwrap());
                let page = proto::BlockPage { items: items.iter().flat_map(encode).collect() };
                [Ok(page)].into_iter().chain(refused_index.map(|_| Err(refusal))).collect()
            }
        };
        Ok(Response::new(pages.then(falsify_page).flat_map(futures_util::stream::iter).boxed()))
    }

    async fn get_history_part(
        &self,
        request: Request<proto::HistoryPartRequest>,
    ) -> Result<Response<proto::ReplicationResponse>, Status> {
        let request: stockade_replica::BlockRequest = borsh::from_slice(&request.get_ref().request).unwrap();
        self.first_heights.lock().unwrap().push(request.first_height);
        let (falsify, refused_heights) =
            (*self.record_falsification.lock().unwrap(), self.refused_heights.lock().unwrap().clone());
        let (source, heights) =
            (self.client.list_followers()[0], (request.first_height - 1).max(1)..=request.last_height);
        let to_status =
            |failure: stockade_client::ReplicaFailure| Status::unavailable(failure.detail.to_string());
        let mut stream = self.client.subscribe_blocks(source, heights.clone()).await.map_err(to_status)?;
        let (mut blocks, mut true_blocks, mut parent_batches) =
            (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for height in heights {
            let mut block = stream.receive_block().await.map_err(to_status)?;
            if !refused_heights.contains(&height) {
                let mut encodings = Vec::from_iter(block.batches.iter().map(|batch| batch.encoding.clone()));
                true_blocks.insert(height, (Arc::new(block.record.clone()), encodings.clone()));
                falsify(&mut block.record, &mut encodings, &parent_batches);
                blocks.insert(height, (Arc::new(block.record), encodings));
            }
            parent_batches.extend(block.batches);
        }
        let body = request.read_response(&MockHistory(blocks));
        if body != request.read_response(&MockHistory(true_blocks)) {
            self.falsified_response_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(Response::new(proto::ReplicationResponse { body: body.into() }))
    }

    async fn get_inventory(
        &self,
        _: Request<proto::InventoryRequest>,
    ) -> Result<Response<proto::InventoryResponse>, Status> {
        let all = encode(&HeightRanges::from(0..=u64::MAX));
        let response = proto::InventoryResponse {
            intact_heights: all.clone().into(),
            result_indexes: all.clone().into(),
            stored_result_indexes: all.into(),
            resultless_indexes: encode(&HeightRanges::default()).into(),
            damaged_heights: encode(&HeightRanges::default()).into(),
            unconfirmed_heights: encode(&HeightRanges::default()).into(),
            keeps_all_results: false,
            snapshot_offers: vec![255; 40].into(),
        };
        Ok(Response::new(response))
    }

    async fn get_snapshot_part(
        &self,
        _: Request<proto::SnapshotPartRequest>,
    ) -> Result<Response<proto::ReplicationResponse>, Status> {
        Err(Status::unavailable("the mock has no snapshot"))
    }

    async fn get_result_part(
        &self,
        request: Request<proto::ResultPartRequest>,
    ) -> Result<Response<proto::ReplicationResponse>, Status> {
        let [certificates, results] = self.result_responses.lock().unwrap().clone();
        let body = match borsh::from_slice(&request.get_ref().request).unwrap() {
            ResultRequest::Signature { .. }
            | ResultRequest::Roots { .. }
            | ResultRequest::StoredRoots { .. } => vec![255; 100],
            ResultRequest::Certificates { .. } => {
                self.certificate_request_count.fetch_add(1, Ordering::Relaxed);
                certificates
            }
            ResultRequest::Results { .. } => results,
            request @ ResultRequest::Holdings { .. } => {
                stockade_results::serve_request_without_service(request).unwrap()
            }
        };
        Ok(Response::new(proto::ReplicationResponse { body: body.into() }))
    }
}

fn start_group_with_mock(falsification: Falsification) -> (Group, MockUpstream, tokio::runtime::Runtime) {
    let group = Group::start("--parameter block_interval_ms=10");
    let (mock, runtime) = start_mock(&group, 0, falsification);
    (group, mock, runtime)
}

/// The mock relays the process with the id `source`, until the returned runtime is dropped.
pub fn start_mock(
    group: &Group,
    source: usize,
    falsification: Falsification,
) -> (MockUpstream, tokio::runtime::Runtime) {
    let (runtime, address) =
        (tokio::runtime::Runtime::new().unwrap(), group.get_address(MOCK).parse().unwrap());
    let config = ClientConfig { followers: vec![group.get_address(source)], ..Default::default() };
    let mock = MockUpstream {
        client: runtime.block_on(async { Client::new(group.read_epochs(), config) }),
        record_falsification: Arc::new(Mutex::new(|_, _, _| ())),
        member_address: format!("http://{}", group.get_address(source)),
        falsification: Arc::new(Mutex::new(falsification)),
        falsified_response_count: Arc::default(),
        page_count: Arc::default(),
        refused_heights: Arc::default(),
        first_heights: Arc::default(),
        result_responses: Arc::default(),
        certificate_request_count: Arc::default(),
    };
    let listener = runtime.block_on(async { tonic::transport::server::TcpIncoming::bind(address).unwrap() });
    runtime.spawn(Server::builder().serve_with_incoming(ReplicationServer::new(mock.clone()), listener));
    (mock, runtime)
}

fn edit_items(items: &mut [BlockItem], edit_item: impl FnMut(&mut BlockItem)) -> Duration {
    items.iter_mut().for_each(edit_item);
    Duration::ZERO
}

fn change_payloads(items: &mut Vec<BlockItem>) -> Duration {
    edit_items(items, |item| {
        if let BlockItem::Batch { encoding, entry_indexes } = item
            && !entry_indexes.is_empty()
        {
            *encoding = [&encoding[..encoding.len() - 1], b"!"].concat().into();
        }
    })
}

fn omit_messages(items: &mut Vec<BlockItem>) -> Duration {
    edit_items(items, |item| {
        if let BlockItem::Batch { entry_indexes, .. } = item {
            entry_indexes.clear();
        }
    })
}

fn change_timestamps(items: &mut Vec<BlockItem>) -> Duration {
    edit_items(items, |item| {
        if let BlockItem::Header { header, .. } = item {
            header.timestamp_ms += 1;
        }
    })
}

fn repeat_signature(items: &mut Vec<BlockItem>) -> Duration {
    edit_items(items, |item| {
        if let BlockItem::Proof(proof) = item {
            let signature = proof.certificate.signatures[0].signature;
            proof.certificate.signatures.iter_mut().for_each(|vote| vote.signature = signature);
            // A summary that the follower has verified before needs no signature.
            proof.summaries.last_mut().unwrap().message_count += 1;
            proof.certificate.summary = proof.summaries.last().unwrap().compute_digest();
        }
    })
}

fn skip_first_block(items: &mut Vec<BlockItem>) -> Duration {
    let mut headers = (0..items.len()).filter(|&index| matches!(items[index], BlockItem::Header { .. }));
    if let Some((second, BlockItem::Proof(proof))) = headers.nth(1).zip(items.first_mut()) {
        proof.summaries.remove(0);
        items.drain(1..second);
    }
    Duration::ZERO
}

/// Adds the parent of a lane's oldest batch to its block. That changes no message, and no digest of the header.
fn extend_lane_range(items: &mut Vec<BlockItem>) -> Duration {
    let decode_header = |item: &BlockItem| match item {
        BlockItem::Batch { encoding, .. } => Batch::decode_header(encoding).ok(),
        _ => None,
    };
    for header_index in 0..items.len() {
        let BlockItem::Header { header, batch_count } = items[header_index].clone() else { continue };
        // The last batch of a block is the oldest of its lane.
        let index = header_index + batch_count as usize;
        let Some(batch) = items.get(index).and_then(decode_header) else { continue };
        let is_parent = |item: &&BlockItem| {
            decode_header(item)
                .is_some_and(|other| (other.lane, other.sequence + 1) == (batch.lane, batch.sequence))
        };
        if let Some(BlockItem::Batch { encoding, .. }) = items.iter().find(is_parent).cloned() {
            items[header_index] = BlockItem::Header { header, batch_count: batch_count + 1 };
            items.insert(index + 1, BlockItem::Batch { encoding, entry_indexes: Vec::new() });
            break;
        }
    }
    Duration::ZERO
}

#[test]
fn follower_stores_nothing_that_its_upstream_has_falsified() {
    let (mut group, mock, _runtime) = start_group_with_mock(change_payloads);
    (0..8).for_each(|index| drop(group.save_message(0, &create_request(&[index; 100]))));
    let expected = group.read_common_log(8);
    let falsifications: [(Falsification, &str); 6] = [
        (change_payloads, "a batch is not the next one"),
        (omit_messages, "differ from the summary"),
        (change_timestamps, "the header differs"),
        (repeat_signature, "signature"),
        (skip_first_block, "summaries from height 2"),
        (extend_lane_range, "do not continue their lanes"),
    ];
    for (falsification, expected_error) in falsifications {
        *mock.falsification.lock().unwrap() = falsification;
        group.launch_follower(FOLLOWER, &format!("--upstream {}", group.get_address(MOCK)));
        let error = wait_for_value("the follower has left the mock", || {
            let log = group.read_follower_log(FOLLOWER, "&allow_stale=true").unwrap_or_default();
            assert!(expected.starts_with(&log), "the follower serves {log:?}");
            let error = group.get_follower_status(FOLLOWER)["upstream_error"].as_str().map(str::to_owned);
            error.filter(|_| log == expected)
        });
        assert!(error.starts_with(&group.get_address(MOCK)) && error.contains(expected_error), "{error}");
        group.check_follower_log(FOLLOWER, 8);
        // It replays every block from the genesis.
        assert!(group.stop_replica(FOLLOWER, Signal::SIGTERM));
        let arguments = "backup create --group group.toml --data-directory replica-8/data --output-directory replica-8/data/backup";
        assert_eq!(run_json_command(group.get_path(), arguments)["is_state_verified"], true);
        delete_data(&group, FOLLOWER);
    }
}

#[test]
fn follower_repairs_a_damaged_block_with_nothing_that_its_upstream_has_falsified() {
    let (mut group, mock, _runtime) = start_group_with_mock(change_payloads);
    let payload = b"a payload that is damaged";
    group.save_message(0, &create_request(payload));
    let last = group.save_message(0, &create_request(b"a later payload"));
    let expected = group.read_common_log(2);
    let falsifications: [(Falsification, RecordFalsification); 3] = [
        (change_payloads, |_, batches, _| {
            batches
                .iter_mut()
                .for_each(|encoding| *encoding = [&encoding[..encoding.len() - 1], b"!"].concat().into())
        }),
        (omit_messages, |record, _, _| record.messages.clear()),
        (change_timestamps, |record, _, _| record.header.timestamp_ms += 1),
    ];
    for (falsification, record_falsification) in falsifications {
        *mock.falsification.lock().unwrap() = falsification;
        *mock.record_falsification.lock().unwrap() = record_falsification;
        group.start_follower(FOLLOWER, "");
        wait_until_synced(&group, FOLLOWER, &last);
        assert!(group.stop_replica(FOLLOWER, Signal::SIGTERM));
        assert!(damage_pattern(&group, FOLLOWER, payload) > 0);
        group.launch_follower(FOLLOWER, &format!("--upstream {}", group.get_address(MOCK)));
        wait_until("the follower has repaired the block", || {
            let log = group.read_follower_log(FOLLOWER, "&allow_stale=true").unwrap_or_default();
            assert!(expected.starts_with(&log), "the follower serves {log:?}");
            log == expected
        });
        assert!(
            !std::mem::take(&mut *mock.first_heights.lock().unwrap()).is_empty(),
            "the mock was not asked for the block"
        );
        assert!(group.stop_replica(FOLLOWER, Signal::SIGTERM));
        delete_data(&group, FOLLOWER);
    }
}

#[test]
fn follower_leaves_an_upstream_that_stalls_or_trickles_and_denies_no_message_meanwhile() {
    let stall: Falsification = |_| Duration::from_secs(3_600);
    let trickle: Falsification = |_| Duration::from_secs(2);
    let (mut group, mock, _runtime) = start_group_with_mock(stall);
    for falsification in [stall, trickle] {
        *mock.falsification.lock().unwrap() = falsification;
        mock.page_count.store(0, Ordering::Relaxed);
        group.launch_follower(FOLLOWER, &format!("--upstream {}", group.get_address(MOCK)));
        wait_until("the follower reads from the mock", || mock.page_count.load(Ordering::Relaxed) > 0);
        wait_until("the follower has left the mock", || {
            let reply = group.save_message(1, &create_request(b"withheld"));
            let (code, lookup) =
                group.get(FOLLOWER, &format!("/v1/messages/{}", reply["message_id"].as_str().unwrap()));
            assert!(code == 503 || lookup["status"] == "saved", "{lookup}");
            group.get_follower_status(FOLLOWER)["upstream"]
                .as_str()
                .is_some_and(|source| source.starts_with("member"))
        });
        group.stop_replica(FOLLOWER, Signal::SIGKILL);
    }
}

impl MockUpstream {
    /// Offers `result` for the only message of the block of `reply`, with `signers` as members of `epoch`.
    fn forge_result(
        &self,
        group: &Group,
        reply: &Value,
        epoch: u64,
        signers: &[(usize, &SecretKey)],
        result: &[u8],
    ) {
        let (_, block) = group.get(3, &format!("/v1/blocks/{}", reply["height"]));
        let summary: DeliverySummary = serde_json::from_value(block["summaries"][0].clone()).unwrap();
        let leaf = compute_result_leaf(
            summary.first_index,
            reply["message_id"].as_str().unwrap().parse().unwrap(),
            b"signed",
        );
        let blocks = vec![BlockResults::new(&summary, MerkleTree::from_leaves(vec![leaf]).get_root())];
        let (statement, signing_id) = (
            ResultStatement::from_blocks(&blocks),
            group.read_epochs().get_membership(epoch).unwrap().signing_id,
        );
        let signatures = signers.iter().map(|(signer, key)| {
            (ReplicaId::from_index(*signer), key.sign_statement(signing_id, &statement))
        });
        let certificate = ResultCertificate { epoch, statement, signatures: signatures.collect() };
        *self.result_responses.lock().unwrap() =
            [encode(&vec![(blocks, certificate)]), encode(&vec![(summary.height, vec![result.to_vec()])])];
    }

    /// Reads the result until the follower has twice been sent the forged certificate.
    #[track_caller]
    fn check_result_is_refused(&self, group: &Group, reply: &Value) {
        wait_until_served(group, FOLLOWER, reply);
        let request_count = self.certificate_request_count.load(Ordering::Relaxed);
        wait_until("the follower has asked the mock", || {
            let path = format!("/v1/results/{}?allow_stale=true", reply["index"]);
            let (code, answer) = stockade_test_support::send_request(
                group.base_port + FOLLOWER as u16,
                &path,
                None,
                Duration::from_secs(1),
            );
            assert_ne!(code, 200, "{answer}");
            self.certificate_request_count.load(Ordering::Relaxed) >= request_count + 2
        });
    }
}

/// The members have no service, so the mock's results are the only ones. The last case shows that they are well-formed.
#[test]
fn follower_accepts_a_result_only_with_f_plus_one_current_keys_of_its_history() {
    let (mut group, mock, _runtime) = start_group_with_mock(|_| Duration::ZERO);
    let read_key = |group: &Group, replica| {
        read_key_file(&group.get_path().join(format!("replica-{replica}/replica.key"))).unwrap()
    };
    let [retired, hostile, correct] = [0, 1, 2].map(|replica| read_key(&group, replica));
    let old = group.save_message(3, &create_request(b"before the rotation"));
    group.start_follower(FOLLOWER, &format!("--upstream {}", group.get_address(MOCK)));
    for signers in [&[(1, &hostile)][..], &[(1, &hostile), (1, &hostile)], &[(1, &hostile), (2, &hostile)]] {
        mock.forge_result(&group, &old, 0, signers, b"signed");
        mock.check_result_is_refused(&group, &old);
    }

    replace_key(&mut group, 0);
    let rotated = group.save_message(3, &create_request(b"after the rotation"));
    wait_until_served(&group, FOLLOWER, &rotated);
    mock.forge_result(&group, &old, 0, &[(0, &retired), (1, &hostile)], b"signed");
    mock.check_result_is_refused(&group, &old);

    assert!(group.stop_replica(FOLLOWER, Signal::SIGTERM));
    wait_until_synced(&group, 0, &group.save_message(3, &create_request(b"before the backup")));
    back_up_replica(&group, 0, "old");
    stop_all(&mut group);
    run_command(group.get_path(), &format!("recovery plan --group group.toml {PLAN_OPTIONS} old"));
    (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    complete_recovery(&group, "old");
    group.start_all();
    group.start_follower(FOLLOWER, &format!("--upstream {}", group.get_address(MOCK)));
    let new = group.save_message(3, &create_request(b"after the recovery"));
    run_command(group.get_path(), "group update --group group.toml");
    let newest = group.read_epochs().get_newest().clone();
    let (epoch, abandoned_epoch) = (newest.epoch.number, newest.last_recovery.unwrap().epoch - 1);
    let signers = [(1, &hostile), (2, &correct)];
    mock.forge_result(&group, &new, abandoned_epoch, &signers, b"signed");
    mock.check_result_is_refused(&group, &new);

    mock.forge_result(&group, &new, epoch, &signers, b"not signed");
    let path = format!("/v1/results/{}", new["index"]);
    assert_ne!(group.get(FOLLOWER, &path).0, 200);
    mock.forge_result(&group, &new, epoch, &signers, b"signed");
    wait_until("the follower serves the proven result", || {
        group.get(FOLLOWER, &path).1["result"] == "c2lnbmVk"
    });
}

#[test]
fn inventory_has_the_empty_resultless_indexes_that_a_follower_of_0b23896e_decodes() {
    let mut group = Group::start("");
    group.start_follower(FOLLOWER, "");
    for source in [0, FOLLOWER] {
        let inventory = tokio::runtime::Runtime::new().unwrap().block_on(async {
            let address = format!("http://{}", group.get_address(source));
            let channel = tonic::transport::Endpoint::from_shared(address).unwrap().connect_lazy();
            let mut client = ReplicationClient::new(channel);
            client.get_inventory(proto::InventoryRequest::default()).await.unwrap().into_inner()
        });
        assert_eq!(
            HeightRanges::try_from_slice(&inventory.resultless_indexes).unwrap(),
            HeightRanges::default()
        );
    }
}
