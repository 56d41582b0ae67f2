//! The memory of a ledger that starts from a snapshot, against the declared `deduplication_bytes`.

use allocation_counter::AllocationInfo;
use stockade_consensus::{DEDUPLICATION_ENTRY_BYTES, Ledger, LedgerState, PEAK_DEDUPLICATION_ENTRY_BYTES};
use stockade_types::{Digest, ReplicaId, encode};

const ENTRY_COUNT: u32 = 100_000;
const DECLARED_BYTES: u64 = ENTRY_COUNT as u64 * DEDUPLICATION_ENTRY_BYTES;

/// Counts the allocations from loading the encoded entries until only the restored ledger remains.
fn measure_restore() -> AllocationInfo {
    let mut ledger = None;
    let allocations = allocation_counter::measure(|| {
        let encode_entry = |index: u32| {
            let (key, expires_at_ms) = (u128::from(index), u64::from(index % 10_000));
            encode(&(key, expires_at_ms, ReplicaId::from_index(0), index))
        };
        // The server also allocates the buffer once.
        let mut entries = Vec::with_capacity(ENTRY_COUNT as usize * encode_entry(0).len());
        entries.extend((0..ENTRY_COUNT).flat_map(encode_entry));
        ledger = Ledger::restore(LedgerState::from_group_id(Digest::ZERO), true, &entries);
    });
    assert_eq!(ledger.unwrap().get_live_message_count(), u64::from(ENTRY_COUNT));
    allocations
}

#[test]
fn restored_ledger_stays_within_the_declared_deduplication_bytes() {
    let retained_bytes = measure_restore().bytes_current as u64;
    assert!(retained_bytes <= DECLARED_BYTES, "retained_bytes {retained_bytes} exceeds {DECLARED_BYTES}");
}

#[test]
fn restore_peaks_within_the_declared_deduplication_bytes() {
    // The replaced ledger can be as large, and is dropped last.
    let peak_bytes = measure_restore().bytes_current as u64 + measure_restore().bytes_max;
    let declared_bytes = u64::from(ENTRY_COUNT) * PEAK_DEDUPLICATION_ENTRY_BYTES;
    assert!(peak_bytes <= declared_bytes, "peak_bytes {peak_bytes} exceeds {declared_bytes}");
}
