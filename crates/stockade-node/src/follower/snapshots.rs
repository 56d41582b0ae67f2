//! Downloads certified snapshots.
//!
//! Invariant: a snapshot is stored only if `f + 1` keys of the newest epoch have signed it, and no `f + 1` have signed
//! another one at its height. Each part is verified before it is written.
//! Memory: [`MAX_OFFERS`] offers per source, one [`SourceFetcher`], and the replica's state in the snapshot.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use stockade_client::Inventory;
use stockade_gossip::Outcome;
use stockade_replica::{SnapshotCertification, SnapshotId, SnapshotManifest, SnapshotOffer, StorageInput};
use stockade_sync::{CatchUpRequest, Download, ServiceOutput};
use stockade_types::{Checkpoint, HistoryRequest, MAX_MEMBERS, MemberSet, Membership, ReplicaId, Signature};
use tokio::{task::block_in_place, time::timeout};

use super::{
    inventories::Inventories,
    source_fetcher::SourceFetcher,
    upstream::{Report, Upstream},
};
use crate::service::{PartialSnapshot, SnapshotStore};

/// More than a correct source has.
const MAX_OFFERS: usize = 8;
/// A download ends after this long without a part if at most `f` members offer the snapshot, and else after the second time.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(80);
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// What a snapshot is downloaded for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Consumer {
    Log,
    /// It needs a snapshot with a service's state.
    Service,
}

#[derive(Default)]
struct Candidate {
    /// Verified.
    signatures: BTreeMap<ReplicaId, Signature>,
    holders: Vec<ReplicaId>,
}

/// Downloads the snapshots that the service asks for.
pub async fn supply_service(upstream: Arc<Upstream>) {
    let mut needed_heights = upstream.needed_snapshot_height.subscribe();
    while let Ok(Some(min_height)) = needed_heights.wait_for(Option::is_some).await.map(|height| *height) {
        upstream.wait_for_confirmation().await;
        if let Err(cause) = download_snapshot(&upstream, min_height, Consumer::Service).await {
            upstream.send_report(Report::ServiceSnapshotFailure(cause)).await;
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Returns the certified and undisputed snapshots among the offers of each source.
fn select_certified(
    offers: Vec<(ReplicaId, Vec<SnapshotOffer>)>,
    membership: &Membership,
) -> BTreeMap<SnapshotId, Candidate> {
    let mut candidates = BTreeMap::<SnapshotId, Candidate>::new();
    for (source, offers) in offers {
        for SnapshotOffer { id, signatures } in offers.into_iter().take(MAX_OFFERS) {
            let candidate = candidates.entry(id).or_default();
            candidate.holders.push(source);
            for (signer, signature) in signatures.into_iter().take(MAX_MEMBERS) {
                if let Entry::Vacant(entry) = candidate.signatures.entry(signer)
                    && membership.verify_statement(signer, &id, &signature)
                {
                    entry.insert(signature);
                }
            }
        }
    }
    candidates.retain(|_, candidate| candidate.signatures.len() >= membership.thresholds.one_honest);
    let heights = Vec::from_iter(candidates.keys().map(|id| id.height));
    candidates.retain(|id, _| heights.iter().filter(|&&height| height == id.height).count() == 1);
    candidates
}

/// Stores the newest available snapshot from `min_height` on. Returns the replica's state in it, and the epoch of the next
/// block. An error continues a sentence.
pub async fn download_snapshot(
    upstream: &Arc<Upstream>,
    min_height: u64,
    consumer: Consumer,
) -> Result<(Checkpoint, u64), String> {
    let store = upstream.snapshot_store.lock().await;
    let mut inventories = Inventories::fetch_from_sources(upstream).await;
    let result = download_offered_snapshot(upstream, &store, &inventories, (min_height, consumer)).await;
    let answer_count = inventories.answers.len();
    while result.is_err() && inventories.receive_answer().await {}
    if inventories.answers.len() == answer_count {
        return result;
    }
    download_offered_snapshot(upstream, &store, &inventories, (min_height, consumer)).await
}

fn decode_offers(inventory: &Inventory) -> Vec<SnapshotOffer> {
    borsh::from_slice(&inventory.snapshot_offers).unwrap_or_default()
}

async fn download_offered_snapshot(
    upstream: &Arc<Upstream>,
    store: &SnapshotStore,
    inventories: &Inventories,
    (min_height, consumer): (u64, Consumer),
) -> Result<(Checkpoint, u64), String> {
    let offers =
        inventories.answers.iter().map(|(&source, inventory)| (source, decode_offers(inventory))).collect();
    let membership = upstream.client.get_epochs().get_newest().clone();
    let mut error = format!("no source offers a certified snapshot from height {min_height} on");
    let candidates = block_in_place(|| select_certified(offers, &membership));
    for (id, candidate) in candidates.into_iter().rev().filter(|(id, _)| id.height >= min_height) {
        upstream.download_height.send_replace(Some(id.height));
        let result = store_snapshot(upstream, store, (id, consumer), candidate).await;
        upstream.download_height.send_replace(None);
        match result {
            Ok((manifest, state)) if manifest.epoch <= membership.epoch.number => {
                let checkpoint = Checkpoint { height: id.height, replay_from_height: id.height + 1, state };
                return Ok((checkpoint, manifest.epoch));
            }
            Ok(_) => error = format!("the snapshot at height {} is of an unconfirmed epoch", id.height),
            Err(cause) => {
                error = format!("the download of the snapshot at height {} fails: {cause}", id.height)
            }
        }
    }
    Err(error)
}

/// Returns the holder ids of the sources whose newest inventory offers `id`.
fn find_holders(upstream: &Upstream, id: SnapshotId) -> MemberSet {
    let inventories = upstream.inventories.borrow().clone();
    let has_offer = |source| {
        inventories
            .get(&source)
            .is_some_and(|inventory| decode_offers(inventory).iter().any(|offer| offer.id == id))
    };
    upstream
        .list_holders()
        .into_iter()
        .filter(|&(_, source)| has_offer(source))
        .map(|(holder, _)| holder)
        .collect()
}

/// Keeps the chunks of an earlier attempt.
async fn fetch_parts(
    upstream: &Arc<Upstream>,
    store: &SnapshotStore,
    (id, consumer): (SnapshotId, Consumer),
    sources: &[ReplicaId],
) -> io::Result<PartialSnapshot> {
    let get_now = || upstream.clock.get_now().instant;
    let (mut download, mut fetcher) = (Download::new(get_now(), id), SourceFetcher::new(upstream.clone()));
    let first_holders = upstream.list_holders().into_iter().filter(|(_, source)| sources.contains(source));
    let mut holders: MemberSet = first_holders.map(|(holder, _)| holder).collect();
    let (mut file, mut checked_at) = (None::<PartialSnapshot>, get_now());
    loop {
        if download.take_completion(u64::MAX)
            && let Some(file) = file.take()
        {
            return Ok(file);
        }
        if get_now() - checked_at >= RETRY_DELAY {
            let (offering, membership) =
                (find_holders(upstream, id), upstream.client.get_epochs().get_newest().clone());
            let has_correct_holder =
                (offering & membership.members).len() >= membership.thresholds.one_honest;
            let stall_timeout = if has_correct_holder { MAX_STALL_TIMEOUT } else { STALL_TIMEOUT };
            if download.get_waiting_since().is_some_and(|since| get_now() - since >= stall_timeout) {
                return Err(io::Error::other(format!("no holder has supplied a part for {stall_timeout:?}")));
            }
            (holders, checked_at) = (holders | offering, get_now());
        }
        fetcher.set_needs(
            download.get_needs(holders, 0).into_iter().map(|(request, spec)| (request.into(), spec)),
        );
        let Ok(response) = timeout(RETRY_DELAY, fetcher.receive_response()).await else { continue };
        let (outcome, output) = match (response.request, response.body.clone()) {
            (CatchUpRequest::History(HistoryRequest::SnapshotPart { chunk_index, .. }), Some(body)) => {
                download.handle_response(get_now(), chunk_index, body)
            }
            _ => (Outcome::Missing, None),
        };
        fetcher.record_outcome(&response, outcome);
        match (output, &file) {
            (Some(ServiceOutput::OpenDownload(manifest)), _) => {
                if consumer == Consumer::Service && manifest.service_bytes.is_none() {
                    return Err(io::Error::other("it has no state of a service"));
                }
                tracing::info!(
                    height = id.height,
                    size_bytes = manifest.get_total_bytes(),
                    "downloading a snapshot"
                );
                let file = file.insert(block_in_place(|| store.open_download(manifest))?);
                let missing_chunks = block_in_place(|| file.list_missing_chunks());
                download.set_missing_chunks(get_now(), missing_chunks);
            }
            (Some(ServiceOutput::StoreChunk { index, chunk }), Some(file)) => {
                block_in_place(|| file.write_chunk(index, &chunk))?
            }
            _ => {}
        }
    }
}

async fn store_snapshot(
    upstream: &Arc<Upstream>,
    store: &SnapshotStore,
    (id, consumer): (SnapshotId, Consumer),
    Candidate { signatures, holders }: Candidate,
) -> io::Result<(Arc<SnapshotManifest>, Bytes)> {
    let download = fetch_parts(upstream, store, (id, consumer), &holders).await?;
    let manifest = download.manifest.clone();
    let certification = SnapshotCertification::from_certified_offer(SnapshotOffer {
        id,
        signatures: signatures.into_iter().collect(),
    });
    let state = block_in_place(|| {
        store.write_certification(&certification).and_then(|()| store.finish_download(&download))
    })?;
    let (size_bytes, certification) = (manifest.get_total_bytes(), Some(certification));
    upstream.notifier.send_storage_input(StorageInput::SnapshotStored { id, size_bytes, certification });
    Ok((manifest, state))
}

#[cfg(test)]
mod tests {
    use stockade_types::{Digest, testing::TestGroup};

    use super::*;

    /// Each offer is a byte of its digest, and its signatures as pairs of a claimed signer and a key.
    fn count_certified(offers: &[(u8, &[(usize, usize)])]) -> usize {
        let group = TestGroup::new(4);
        let offers = offers.iter().enumerate().map(|(source, &(byte, signers))| {
            let id = SnapshotId { height: 100, digest: Digest([byte; 32]) };
            let signatures = signers.iter().map(|&(signer, key)| {
                (
                    ReplicaId::from_index(signer),
                    group.keys[key].sign_statement(group.membership.signing_id, &id),
                )
            });
            (ReplicaId::from_index(source), vec![SnapshotOffer { id, signatures: signatures.collect() }])
        });
        select_certified(offers.collect(), &group.membership).len()
    }

    #[test]
    fn snapshot_needs_f_plus_one_distinct_valid_signatures_and_no_rival() {
        assert_eq!(count_certified(&[(1, &[(0, 0)]), (1, &[(1, 1)])]), 1);
        assert_eq!(count_certified(&[(1, &[(0, 0), (0, 0)]), (1, &[(0, 0)])]), 0, "a signer counted twice");
        assert_eq!(count_certified(&[(1, &[(0, 0), (1, 0)])]), 0, "a forged signature counted");
        assert_eq!(
            count_certified(&[(1, &[(1, 0)]), (1, &[(0, 0), (1, 1)])]),
            1,
            "a forgery displaced a signature"
        );
        assert_eq!(
            count_certified(&[(2, &[(3, 3)]), (1, &[(0, 0), (1, 1)])]),
            1,
            "f members caused a dispute"
        );
        assert_eq!(
            count_certified(&[(2, &[(2, 2), (3, 3)]), (1, &[(0, 0), (1, 1)])]),
            0,
            "a dispute was ignored"
        );
    }
}
