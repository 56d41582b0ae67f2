//! Times the coding of one body: `cargo run --release -p stockade-gossip --example coding_benchmark`.

use std::{hint::black_box, time::Instant};

use stockade_gossip::{CodedBody, Symbol, decode_body, verify_paths};
use stockade_types::ReplicaId;

/// Returns the shortest of 100 runs, which other processes disturb least.
fn measure_us<T>(run: impl Fn() -> T) -> u128 {
    let measure_once = |_| {
        let start = Instant::now();
        black_box(run());
        start.elapsed().as_micros()
    };
    (0..100).map(measure_once).min().unwrap_or(0)
}

fn main() {
    println!("members body_bytes encode_us verify_us decode_us");
    for (member_count, body_bytes) in [
        (13, 20_000),
        (27, 175_000),
        (40, 175_000),
        (40, 330_000),
        (13, 300_000),
        (13, 1_000_000),
        (13, 4_000_000),
    ] {
        let mut random = fastrand::Rng::with_seed(1);
        let body: Vec<u8> = (0..body_bytes).map(|_| random.u8(..)).collect();
        let encode = || CodedBody::encode(ReplicaId::from_index(0), member_count - 1, body.clone());
        let coded = encode().expect("the sizes are in range");
        let layout = coded.symbols[0].layout;
        let mut slices: Vec<_> = coded.symbols.chunks(layout.slice_length).collect();
        random.shuffle(&mut slices);
        let symbols: Vec<&Symbol> = slices.into_iter().flatten().take(layout.source_count).collect();
        assert!(decode_body(&symbols).is_some_and(|decoded| decoded == body));
        let verify_us = measure_us(|| assert!(!verify_paths(&symbols).contains(&false)));
        let (encode_us, decode_us) = (measure_us(encode), measure_us(|| decode_body(&symbols)));
        println!("{member_count:7} {body_bytes:10} {encode_us:9} {verify_us:9} {decode_us:9}");
    }
}
