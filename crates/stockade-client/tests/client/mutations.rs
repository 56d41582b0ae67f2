//! One member alters random bytes of its replies, and signs them. Every call still returns the true answer in time.

use std::{cell::Cell, time::Duration};

use bytes::Bytes;
use http_body_util::BodyExt;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use stockade_client::{ClientConfig, Lookup};
use tonic::body::Body;

use crate::{
    mock::{FIRST_REPLICA, MockGroup},
    submitting::{assert_saved_once, submit_to_first_replica},
};

const PREFIX_BYTES: usize = 5;

thread_local! {
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// Keeps the gRPC prefix valid, so that the decoders get the bytes.
fn mutate_frame(frame: &[u8], rng: &mut StdRng) -> Bytes {
    let mut message = frame[PREFIX_BYTES.min(frame.len())..].to_vec();
    let start = rng.random_range(0..=message.len());
    let end = (start + rng.random_range(1..=8)).min(message.len());
    match rng.random_range(0..6) {
        0 => message.truncate(start),
        1 => message = message.repeat(rng.random_range(2..20)),
        2 => message[start..end].fill(0xff),
        3 => message[start..end].fill(0),
        _ => message[start..end].iter_mut().take(1).for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
    }
    [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat().into()
}

pub fn mutate_body(body: Body, seed: u64) -> Body {
    let mut rng = StdRng::seed_from_u64(seed);
    Body::new(body.map_frame(move |frame| frame.map_data(|data| mutate_frame(&data, &mut rng))))
}

async fn check_calls(seed: u64) {
    let group = MockGroup::start(&[]);
    (0..3).for_each(|_| group.lock_log().append_block(3, &[]));
    if seed % 2 == 1 {
        group.lock_log().replace_key(3);
        group.lock_log().result_signer_count = 2;
    }
    group.lock_log().mutation_seed = Some(seed << 32);
    // The first replica is also the follower, which a read asks first.
    let config =
        ClientConfig { followers: vec![group.api_addresses[&FIRST_REPLICA].clone()], ..Default::default() };
    let create_client = || group.create_client(config.clone());
    let client = create_client();
    let outcome = submit_to_first_replica(&client).await;
    assert_saved_once(&group, &outcome);
    let (saved, log) = (outcome.result.unwrap(), group.lock_log().list_messages());
    assert_eq!(client.wait_for_saved_result(&saved).await.unwrap().result, format!("result {}", saved.index));
    assert_eq!(client.wait_for_result(2).await.unwrap(), "result 2");
    assert_eq!(client.query_service("key", None).await.unwrap().result, "key");
    let lookup = create_client().lookup_message(saved.message_id, None).await.unwrap();
    assert!(
        matches!(&lookup, Lookup::Saved(receipt) if receipt.inclusion.index == saved.index),
        "{lookup:?}"
    );
    for page in [
        create_client().read_messages(0, 0).await,
        create_client().read_messages_with_results(0, 0).await,
        create_client().subscribe(0).receive_messages().await,
    ] {
        let page = page.unwrap();
        assert!(!page.is_empty());
        for (index, entry) in page.into_iter().enumerate() {
            assert_eq!((entry.index, &entry.message), (index as u64, &log[index]));
            assert!(entry.result.is_none_or(|proven| proven.result == "true"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn mutated_replies_of_one_member_change_no_answer() {
    // The runtime would hide a panic of the library's tasks, which run on this thread.
    let previous_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.set(true);
        previous_hook(panic);
    }));
    let seed_count = std::env::var("STOCKADE_MUTATION_SEEDS").map_or(60, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        eprintln!("seed={seed}");
        tokio::time::timeout(Duration::from_secs(40), check_calls(seed)).await.unwrap();
        assert!(!HAS_PANICKED.get());
    }
}
