//! The decoders that see a peer's bytes before any signature is checked.

use bytes::Bytes;
use stockade_replica::{
    SnapshotManifest,
    wire::{BlockBody, Frame},
};
use stockade_types::{Batch, Digest, FinalBlock, Record, encode};

/// Checks that every decoder returns, and that an accepted value has exactly one encoding.
pub fn fuzz_decoders(data: &[u8]) {
    let bytes = Bytes::copy_from_slice(data);
    if let Ok(frame) = Frame::decode(bytes.clone()) {
        assert_eq!(frame.encode(), data);
    }
    if let Some(body) = BlockBody::decode(bytes.clone()) {
        assert!(data.starts_with(&body.encode()));
    }
    if let Ok(batch) = Batch::decode(Digest::ZERO, bytes) {
        assert!(batch.charge_bytes >= data.len() as u64);
        assert_eq!(batch.to_parent_tip().offset + batch.charge_bytes, batch.header.offset);
    }
    if let Ok(record) = Record::decode(data) {
        assert_eq!(encode(&record), data);
    }
    if let Ok(block) = borsh::from_slice::<FinalBlock>(data) {
        assert_eq!(encode(&block), data);
    }
    if let Some(manifest) = SnapshotManifest::decode(data) {
        assert_eq!(encode(&manifest), data);
    }
}
