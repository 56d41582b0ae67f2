//! Subscribers that stop reading in the middle of a page with result proofs.

use std::time::Duration;

use stockade_node::MAX_RESULT_BYTES;
use stockade_proto::{self as proto, stockade_client::StockadeClient};
use stockade_types::{BlockResultProof, GroupFile};
use tonic::transport::Endpoint;

use crate::{counter::CounterGroup, harness::wait_until};

/// Their pages exceed half of the client's unsent bytes, beyond which stalled ones are evicted.
const SUBSCRIBER_COUNT: usize = 12;
const MESSAGE_COUNT: usize = 8;

#[test]
fn evicted_page_is_sent_whole_although_its_proofs_have_changed() {
    let counters = CounterGroup::start(|config| config.api.client_max_unsent_bytes = 4 << 20);
    counters.save_with_result(0..4);
    let read_proof =
        |index: u64| counters.group.get(0, &format!("/v1/results/{index}")).1["result_proof"].clone();
    counters.services.iter().for_each(|service| service.lock_state().result_bytes = MAX_RESULT_BYTES);
    (0..MESSAGE_COUNT).for_each(|_| _ = counters.save_with_result(0..1));
    let first_proof = read_proof(MESSAGE_COUNT as u64);

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let subscribe = async || {
        let endpoint =
            Endpoint::from_shared(format!("http://{}", counters.group.configs[0].api_listen_address))
                .unwrap();
        let channel = endpoint.initial_stream_window_size(16 << 10).connect().await.unwrap();
        let request = proto::ReadRequest { from_index: 1, results: true, proofs: true, ..Default::default() };
        StockadeClient::new(channel).subscribe(request).await.unwrap().into_inner()
    };
    let subscriptions = Vec::from_iter((0..SUBSCRIBER_COUNT).map(|_| runtime.block_on(subscribe())));

    counters.services.iter().for_each(|service| service.lock_state().result_bytes = 0);
    let started_at = std::time::Instant::now();
    wait_until("the pages are evicted, and stored certificates have replaced the cached proofs", || {
        (0..70).for_each(|_| _ = counters.save_with_result(0..1));
        started_at.elapsed() > Duration::from_secs(2) && read_proof(MESSAGE_COUNT as u64) != first_proof
    });
    let epochs = GroupFile::read_from(&counters.group.get_path().join("group.toml")).unwrap().epochs;
    let readers = subscriptions.into_iter().map(|mut pages| {
        let epochs = epochs.clone();
        runtime.spawn(async move {
            let mut message_count = 0;
            while message_count < MESSAGE_COUNT {
                let page = pages.message().await.unwrap().expect("the subscription continues");
                for section in page.sections {
                    let block = section.results.unwrap();
                    let proof = borsh::from_slice::<BlockResultProof>(&block.block_result_proof).unwrap();
                    proof.verify(&epochs).unwrap();
                    assert_eq!(proof.summary.first_index, message_count as u64 + 1);
                    assert_eq!(block.results.len(), section.messages.len());
                    for result in block.results {
                        message_count += 1;
                        assert_eq!(result.trim_ascii_end(), (message_count + 1).to_string().as_bytes());
                    }
                }
            }
        })
    });
    Vec::from_iter(readers).into_iter().for_each(|reader| runtime.block_on(reader).unwrap());
}
