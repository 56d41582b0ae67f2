//! Downloads certified snapshots.
//!
//! Invariant: a snapshot is stored only if `f + 1` keys of the newest epoch have signed it, and no `f + 1` have signed
//! another one at its height. Each part is verified before it is written.
//! Memory: [`MAX_OFFERS`] offers per source, [`CONCURRENT_CHUNKS`] chunks, and the replica's state in the snapshot.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use stockade_replica::{SnapshotCertification, SnapshotId, SnapshotManifest, SnapshotOffer, StorageInput};
use stockade_types::{Checkpoint, MAX_MEMBERS, Membership, ReplicaId, Signature};
use tokio::task::block_in_place;

use super::{
    inventories::Inventories,
    upstream::{Report, Upstream},
};
use crate::service::SnapshotStore;

/// More than a correct source has.
const MAX_OFFERS: usize = 8;
const CONCURRENT_CHUNKS: usize = 2;
const RETRY_DELAY: Duration = Duration::from_secs(2);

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
        if let Err(cause) = download_snapshot(&upstream, min_height).await {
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
pub async fn download_snapshot(upstream: &Upstream, min_height: u64) -> Result<(Checkpoint, u64), String> {
    let store = upstream.snapshot_store.lock().await;
    let mut inventories = Inventories::fetch_from_sources(upstream).await;
    let result = download_offered_snapshot(upstream, &store, &inventories, min_height).await;
    let answer_count = inventories.answers.len();
    while result.is_err() && inventories.receive_answer().await {}
    if inventories.answers.len() == answer_count {
        return result;
    }
    download_offered_snapshot(upstream, &store, &inventories, min_height).await
}

async fn download_offered_snapshot(
    upstream: &Upstream,
    store: &SnapshotStore,
    inventories: &Inventories,
    min_height: u64,
) -> Result<(Checkpoint, u64), String> {
    let decode_offers =
        |source| Some((source, borsh::from_slice(&inventories.answers.get(&source)?.snapshot_offers).ok()?));
    let offers = upstream.list_sources().into_iter().filter_map(decode_offers).collect();
    let membership = upstream.client.get_epochs().get_newest().clone();
    let mut error = format!("no source offers a certified snapshot from height {min_height} on");
    let candidates = block_in_place(|| select_certified(offers, &membership));
    for (id, candidate) in candidates.into_iter().rev().filter(|(id, _)| id.height >= min_height) {
        match store_snapshot(upstream, store, id, candidate).await {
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

/// Asks the holders in order, except that one which fails or sends an invalid part is then asked last.
async fn fetch_part<T>(
    upstream: &Upstream,
    holders: &std::sync::Mutex<Vec<ReplicaId>>,
    (id, chunk_index): (SnapshotId, Option<u32>),
    verify_part: impl Fn(Bytes) -> Option<T>,
) -> io::Result<T> {
    let lock_holders = || holders.lock().expect("no thread panics while it holds the lock");
    let ordered_holders = lock_holders().clone();
    for holder in ordered_holders {
        let part = upstream.client.get_snapshot_part(holder, id.digest, chunk_index).await;
        if let Some(part) = part.ok().and_then(&verify_part) {
            return Ok(part);
        }
        lock_holders().sort_by_key(|&other| other == holder);
    }
    let part = chunk_index.map_or("the manifest".into(), |index| format!("chunk {index}"));
    Err(io::Error::other(format!("no holder supplies {part}")))
}

/// Keeps the chunks of an earlier attempt.
async fn store_snapshot(
    upstream: &Upstream,
    store: &SnapshotStore,
    id: SnapshotId,
    Candidate { signatures, holders }: Candidate,
) -> io::Result<(Arc<SnapshotManifest>, Bytes)> {
    let holders = std::sync::Mutex::new(holders);
    let verify_manifest =
        |part: Bytes| SnapshotManifest::decode(&part).filter(|manifest| manifest.compute_id() == id);
    let manifest = Arc::new(fetch_part(upstream, &holders, (id, None), verify_manifest).await?);
    tracing::info!(height = id.height, size_bytes = manifest.get_total_bytes(), "downloading a snapshot");
    let download = block_in_place(|| store.open_download(manifest.clone()))?;
    let store_chunk = async |index| {
        let verify_chunk = |chunk: Bytes| manifest.verify_chunk(index, &chunk).then_some(chunk);
        let chunk = fetch_part(upstream, &holders, (id, Some(index)), verify_chunk).await?;
        download.write_chunk(index, &chunk)
    };
    let indexes = block_in_place(|| download.list_missing_chunks());
    stream::iter(indexes).map(store_chunk).buffer_unordered(CONCURRENT_CHUNKS).try_collect::<()>().await?;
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
