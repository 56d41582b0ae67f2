//! Reassembly of protected frames. The transport keeps these modules private, so they are compiled here again.

#![no_main]

#[path = "../../crates/stockade-transport/src/erasure.rs"]
mod erasure;
#[path = "../../crates/stockade-transport/src/shard.rs"]
mod shard;

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use shard::{ShardDecoder, ShardEncoder};
use stockade_types::{MAX_PROTECTED_FRAME_BYTES, ReplicaId};

/// Drops, repeats, reorders and edits the shards of real frames. Without an edit, a delivered frame is intact.
fn deliver_shards(input: &mut Unstructured) -> Result<()> {
    let (mut encoder, mut decoder) = (ShardEncoder::default(), ShardDecoder::default());
    let (mut frames, mut shards, mut is_edited) = (Vec::<Bytes>::new(), Vec::<Bytes>::new(), false);
    while !input.is_empty() {
        let operation: u8 = input.arbitrary()?;
        if operation > 245 || shards.is_empty() {
            let length = input.int_in_range(1..=MAX_PROTECTED_FRAME_BYTES)? >> input.int_in_range(0..=5)?;
            let frame: Bytes = (0..length.max(1)).map(|index| (index / 7 + frames.len()) as u8).collect();
            let encoded = encoder.encode_frame(ReplicaId::from_index(0), frame.clone());
            shards.extend(encoded.data.iter().chain(&encoded.parity).cloned());
            frames.push(frame);
            continue;
        }
        let index = input.choose_index(shards.len())?;
        let mut shard = if operation < 200 { shards.swap_remove(index) } else { shards[index].clone() }.to_vec();
        if operation > 230 {
            // The header is at the start.
            let index = input.choose_index(shard.len().min(20))?;
            (shard[index], is_edited) = (input.arbitrary()?, true);
        }
        if let Some(frame) = decoder.decode_shard(&shard) {
            assert!(frame.len() <= MAX_PROTECTED_FRAME_BYTES && (is_edited || frames.contains(&frame)));
        }
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    ShardDecoder::default().decode_shard(data);
    deliver_shards(&mut Unstructured::new(data)).ok();
});
