//! Disseminates artifacts among 13 members without consensus. Four members take their slices and forward nothing.
//!
//! Run it with `cargo run -p stockade-gossip --example withholders`.

#[path = "../tests/gossip/network.rs"]
mod network;

use network::Network;

fn main() {
    let mut network = Network::new(13);
    let withholders = [2, 5, 8, 11];
    for size_bytes in [1_000, 100_000, 2_000_000] {
        let artifact: Vec<u8> = (0..size_bytes).map(|index| (index % 251) as u8).collect();
        let outcome = network
            .disseminate_body(&artifact, |sender, frame| (!withholders.contains(&sender)).then_some(frame));
        assert_eq!(outcome.decoder_count, 12, "size_bytes={size_bytes}");
        let expansion = outcome.busiest_sender_bytes as f64 / size_bytes as f64;
        println!(
            "{size_bytes:>9} B: restored by all 12 receivers after two hops; the busiest member sent {expansion:.1} times that"
        );
    }
}
