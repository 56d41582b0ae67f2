//! The tuning constants of dissemination, with their rationale. The fetcher's are in its own module.

use std::time::Duration;

use stockade_types::{MAX_DATAGRAM_FRAME_BYTES, MAX_PROTECTED_FRAME_BYTES};

/// A symbol of this size, its Merkle path and a status fit one packet at an MTU of 1,500.
pub(crate) const PACKET_SYMBOL_BYTES: usize = 960;
/// A longer body travels on streams, in large symbols, because packet-sized ones cost more CPU than its messages.
pub(crate) const MAX_PACKET_BODY_BYTES: usize = 1_310_000;
pub(crate) const STREAM_SYMBOL_BYTES: usize = 60 << 10;
/// With `f` members silent and 1% loss, `8 + k / 30` spare symbols leave under one repair per 1,000 blocks.
pub(crate) const BASE_SPARE_SYMBOLS: usize = 8;
pub(crate) const SOURCE_SYMBOLS_PER_SPARE: usize = 30;
/// No layout exists for a longer body.
pub const MAX_BODY_BYTES: usize = 32 << 20;

/// A slice waits at most this long for a status, so that both leave in one send.
pub(crate) const MAX_FORWARDING_DELAY: Duration = Duration::from_millis(8);
/// The incomplete bodies for which one member's symbols are kept, and the burst of bodies that a source gets decoded.
pub(crate) const MAX_BODIES_PER_MEMBER: usize = 64;

/// The credit of a new link. Both ends must agree on these, so they are part of the wire format.
pub const INITIAL_FRAME_CREDIT: u64 = 1_000;
pub const INITIAL_BYTE_CREDIT: u64 = 256 << 10;
/// Control frames that are granted per second for requests and heartbeats, and per block for statuses and proposals.
pub(crate) const BASE_FRAMES_PER_S: u64 = 150;
pub(crate) const FRAMES_PER_BLOCK: u64 = 4;
/// A data frame spends at least this much byte credit, which bounds the number of frames.
pub(crate) const MIN_FRAME_CHARGE_BYTES: u64 = 512;

/// A member assures `f` requesters together of this fraction of the capacity, and all share as much again.
pub(crate) const CAPACITY_PER_RESPONSE_RATE: u64 = 8;
/// Charged for each request in addition to its response.
pub(crate) const REQUEST_CHARGE_BYTES: u64 = 2_000;
/// Signature checks that a member can cause outside the quorums that are needed anyway.
pub(crate) const SIGNATURE_CHECKS_PER_S: u64 = 100;

/// Batches beyond this many bytes at once go on a stream, which the transport paces.
pub(crate) const MAX_UNPACED_BATCH_BYTES: u64 = 512 << 10;
/// A stream loses frames only when its queue overflows, so its batches are sent again late.
pub(crate) const STREAM_RESEND_TIMEOUT: Duration = Duration::from_secs(1);

/// The frame of a packet-sized symbol has a header of 19 bytes and a path of at most 12 hashes.
const _: () = assert!(19 + 12 * 10 + PACKET_SYMBOL_BYTES <= MAX_DATAGRAM_FRAME_BYTES);
const _: () = assert!(3 * MAX_PACKET_BODY_BYTES.div_ceil(PACKET_SYMBOL_BYTES) <= 1 << 12);
const _: () = assert!(19 + 12 * 10 + STREAM_SYMBOL_BYTES <= MAX_PROTECTED_FRAME_BYTES);
