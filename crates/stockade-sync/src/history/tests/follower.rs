//! What the reconciler of a follower does not believe.

use std::time::Duration;

use stockade_types::{FinalBlock, Instant, ReplicaId};

use super::{fixture::create_short_history, memory_disk::MemoryDisk};
use crate::{CatchUpEvent, CatchUpRequest, FollowerHistory, Inventory, StoredHistory};

/// Without TLS, whoever controls the follower's network can answer for every member.
#[test]
fn follower_stores_blocks_only_with_a_certificate_although_all_members_list_them() {
    let history = create_short_history(20);
    for has_certificates in [true, false] {
        let (mut source, epochs) = (MemoryDisk::new(&history, 1..=20), &history.group.epochs);
        for record in source.records.values_mut().filter(|_| !has_certificates) {
            *record = FinalBlock { certificate: None, ..FinalBlock::clone(record) }.into();
        }
        let (mut follower, mut item_count) = (FollowerHistory::default(), 0);
        follower.set_stored_history(StoredHistory {
            first_height: 21,
            final_height: 20,
            stored_height: 20,
            ..Default::default()
        });
        (0..4).for_each(|index| {
            follower.set_inventory(ReplicaId::from_index(index), Some(Inventory::default()))
        });
        for now in (0..100).map(|step| Instant::default() + step * Duration::from_millis(50)) {
            for (request, spec) in follower.collect_needs(now, epochs) {
                let CatchUpRequest::Blocks(request) = request else {
                    panic!("unexpected request {request:?}")
                };
                let holder = (spec.holders | spec.fallback).iter().next().unwrap();
                follower.handle_response((now, epochs), holder, request, &request.read_response(&source));
            }
            while let Some(event) = follower.poll_event() {
                match event {
                    CatchUpEvent::StoreItems(items) => item_count += items.len(),
                    CatchUpEvent::QueryDisk(query) => {
                        follower.handle_report(epochs, query.read_report(&MemoryDisk::default()))
                    }
                    event => panic!("unexpected event {event:?}"),
                }
            }
        }
        assert_eq!(item_count > 0, has_certificates, "item_count={item_count}");
    }
}
