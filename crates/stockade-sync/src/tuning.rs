//! The crate's tuning constants, by the module that uses them. Members may differ in them, except where stated.
//! Limits on which both sides of a link agree are in `history::encoding`, `service::kinds` and `service::manifest`.

pub mod plan {
    use std::time::Duration;

    /// A replica that is further behind `f + 1` members fetches whole blocks from their logs.
    pub const MAX_LIVE_LAG_BLOCKS: u64 = 16;
    /// A catch-up that has begun continues down to this lag. Requests by digest have a small quota, so under a heavy
    /// load they cannot close a larger one, and their refusals lower the rank of the holders of history.
    pub const MAX_CAUGHT_UP_LAG_BLOCKS: u64 = 2;
    /// A replay whose next block `f + 1` peers lack is reported as blocked after this time without a block.
    pub const STALL_TIMEOUT: Duration = Duration::from_secs(1);
    /// The delay after the disk has failed to store a snapshot that the log needs.
    pub const DOWNLOAD_RETRY_DELAY: Duration = Duration::from_secs(1);
    const _: () = assert!(MAX_CAUGHT_UP_LAG_BLOCKS < MAX_LIVE_LAG_BLOCKS);
}

pub mod replay {
    use std::time::Duration;

    /// History requests continue for this long after the last sign of lag.
    pub const HISTORY_LINGER: Duration = Duration::from_millis(300);
    /// Added to two round trips, the time for which a peer may be ahead before the next block is requested.
    pub const BEHIND_MARGIN: Duration = Duration::from_millis(100);
}

pub mod replay_rate {
    use std::time::Duration;

    /// It exceeds the time that the fetcher needs to avoid a withholding peer.
    pub const RATE_WINDOW: Duration = Duration::from_secs(10);
    /// Bounds the time of a replay while the group is halted.
    pub const MIN_GAIN_BLOCKS: u64 = 16;
    /// A replay takes at most this many times as long as the group, at its current rate, takes for the initial lag.
    pub const GAIN_DIVISOR: u64 = 8;
}

pub mod epochs {
    use std::time::Duration;

    /// A replica whose next block does not arrive within this time asks for the epochs that a peer claims.
    pub const EPOCH_PROOF_DELAY: Duration = Duration::from_secs(1);
    pub const EPOCH_PROOFS_PER_S: u64 = 100;
    pub const EXPECTED_PROOF_BYTES: u64 = 8_000;
}

pub mod gap_wait {
    use std::time::Duration;

    /// Readiness waits for blocks that at most `f` peers claim while each window has this rate of verified data.
    pub const MIN_BYTES_PER_S: u64 = 100_000;
    pub const RATE_WINDOW: Duration = Duration::from_secs(5);
}

pub mod schedule {
    /// A group that makes few blocks, for example because its disks are full, takes snapshots as often as one that makes
    /// a block in this time, but at most once in [`MIN_SNAPSHOT_PERIOD_MS`]. All members need the same three values.
    pub const NOMINAL_BLOCK_INTERVAL_MS: u64 = 20;
    pub const MIN_SNAPSHOT_PERIOD_MS: u64 = 5_000;
    /// A block that follows its parent sooner is one of a group that reaches the next multiple of the interval in time.
    pub const SLOW_BLOCK_INTERVAL_MS: u64 = 5 * NOMINAL_BLOCK_INTERVAL_MS;
    /// The snapshot interval of a replica that has none, while a peer is below a lost block.
    pub const ON_DEMAND_SNAPSHOT_INTERVAL_BLOCKS: u64 = 256;
}

pub mod pin {
    use std::time::Duration;

    /// A pin lasts for this time, plus the time that its snapshot takes at [`MIN_BYTES_PER_S`].
    pub const BASE_DURATION: Duration = Duration::from_secs(60);
    pub const MIN_BYTES_PER_S: u64 = 1_000_000;
    /// Each expiry doubles a writer's next pin up to this time, since a service's speed is not a function of its size.
    pub const MAX_WRITER_DURATION: Duration = Duration::from_secs(3600);
    /// The driver prunes, and then measures the free space, within this time.
    pub const RELEASE_DURATION: Duration = Duration::from_secs(5);
    /// Further followers cannot retract their statements, which then expire.
    pub const MAX_FOLLOWER_STATEMENTS: usize = 256;
    /// A follower repeats its statement every 2 s, or after the timeout of a call.
    pub const FOLLOWER_STATEMENT_DURATION: Duration = Duration::from_secs(15);
}

pub mod headers {
    use crate::history::encoding::HEADERS_PER_RANGE;

    pub const WINDOW_BYTES: usize = 4 << 20;
    pub const MAX_WINDOW_LENGTH: usize = 2048;
    /// Blocks by which a correct peer's newest certificate commonly trails the claimed group height.
    pub const HEAD_TOLERANCE_BLOCKS: u64 = 8;
    /// A missing range becomes blocking when this many later headers have overtaken it.
    pub const BLOCKING_HEADER_COUNT: usize = 8 * HEADERS_PER_RANGE as usize;
}

pub mod chunks {
    use stockade_types::BATCH_CHARGE_BYTES;

    use crate::history::encoding::MAX_CHUNK_BYTES;

    /// Bytes that are requested or buffered: 100 MB/s for a round trip of 100 ms, and for a second one after a stall.
    pub const WINDOW_BYTES: u64 = 24 << 20;
    pub const MAX_BUFFERED_BYTES: u64 = WINDOW_BYTES + (4 << 20);
    /// A missing chunk becomes blocking when this many later bytes have overtaken it.
    pub const BLOCKING_BYTES: u64 = 4 << 20;
    /// A remainder up to this size is blocking as a whole: asking two holders costs little and avoids any stall.
    pub const SHORT_LAG_BYTES: u64 = 1 << 20;
    /// A prefix of a chunk that is smaller than this does not count as a delivery.
    pub const MIN_PREFIX_BYTES: u64 = MAX_CHUNK_BYTES / 4;
    const _: () = assert!(MAX_CHUNK_BYTES / BATCH_CHARGE_BYTES <= u16::MAX as u64);
}

pub mod record_job {
    pub const EXPECTED_RECORD_BYTES: u64 = 16 << 10;
}

pub mod reconciler {
    use std::time::Duration;

    /// Timeouts and claims are examined this often, and after each response.
    pub const UPDATE_INTERVAL: Duration = Duration::from_millis(20);
    /// No further window starts beyond these counts.
    pub const MAX_WINDOWS: usize = 16;
    pub const MAX_JOBS: usize = 384;
    /// Bounds the outstanding requests for items, per task.
    pub const MAX_CHUNKS: usize = 16;
    /// Beyond it, a task requests only its highest block.
    pub const MAX_BUFFERED_BYTES: u64 = 8 << 20;
    /// A window ends with the stored block that reaches this size.
    pub const MAX_INSPECTED_BYTES: u64 = 4 << 20;
    /// Bounds the items that were passed to the driver and are not readable yet.
    pub const MAX_UNSTORED_BYTES: u64 = 8 << 20;
    /// Bounds the number of unstored blocks, and makes a transfer of empty blocks count as progress.
    pub const MIN_BLOCK_CHARGE_BYTES: u64 = 4 << 10;
    pub const EXPECTED_LISTING_BYTES_PER_BLOCK: u64 = 256;
    /// After this time without `f + 1` equal digests, a record is taken from one holder, as unconfirmed.
    pub const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
    /// A holder that delivers at this rate never times out.
    pub const MIN_BYTES_PER_S: u64 = 100_000;
    /// A listing is worth one second.
    pub const LISTING_CREDIT_BYTES: u64 = MIN_BYTES_PER_S;
    pub const INITIAL_TIMEOUT: Duration = Duration::from_secs(5);
    pub const MAX_TIMEOUT: Duration = Duration::from_secs(80);
    /// After a timeout, the pass continues without the holder for this many times as long.
    pub const SUSPENSION_FACTOR: u32 = 4;
    /// The time between two passes doubles within these limits while nothing changes.
    pub const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
    pub const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
    /// Per holder: the unconfirmed records that are accepted although the starts of their lanes cannot be proven, and the
    /// time after which one more is. A correct holder needs one per gap in its log, and one per forked lane.
    pub const UNPROVEN_BLOCK_BURST: u64 = 64;
    pub const UNPROVEN_BLOCK_INTERVAL_S: u64 = 60;
    const _: () = assert!(CONFIRMATION_TIMEOUT.as_millis() < INITIAL_TIMEOUT.as_millis());
}

pub mod download {
    use std::time::Duration;

    /// A download without a delivery for this long gives way to a newer snapshot and to history requests.
    pub const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);
    /// Bounds the chunks that are requested or wait for the disk: 32 MiB.
    pub const WINDOW_CHUNKS: usize = 64;
    /// Once this few chunks are missing, each is asked from two holders, so that no withholder delays the end.
    pub const BLOCKING_CHUNKS: usize = 4;
    const _: () = assert!(BLOCKING_CHUNKS <= WINDOW_CHUNKS);
}

pub mod certifier {
    pub const SIGNATURE_CHECKS_PER_S: u64 = 100;
    pub const SIGNATURE_CHECK_BURST: u64 = 400;
}

pub mod inventory {
    use std::time::Duration;

    /// The inventory is repeated this often, because a full queue drops frames.
    pub const REPEAT_INTERVAL: Duration = Duration::from_secs(10);
}

pub mod divergence {
    /// A driver takes one sample per second of block time, so these are the lags at which services are still compared.
    pub const MAX_OWN_SAMPLES: usize = 64;
    pub const MAX_SENT_SAMPLES: usize = 8;
    const _: () = assert!(MAX_SENT_SAMPLES <= MAX_OWN_SAMPLES);
}

pub mod artifact_validation {
    use std::time::Duration;

    pub const DEFER_DELAY: Duration = Duration::from_millis(200);
}

pub mod artifact_exchange {
    use std::time::Duration;

    pub const MAX_ADVERTS_PER_FRAME: usize = 64;
    /// The shortest time between two frames to one peer.
    pub const FRAME_INTERVAL: Duration = Duration::from_millis(20);
    /// Adverts of other members' artifacts only add holders, so they wait longer and share a packet.
    pub const RELAY_FRAME_INTERVAL: Duration = Duration::from_millis(100);
    /// Above the rate of a correct sender; the burst covers a pause of several seconds.
    pub const ADVERTS_PER_S: u64 = 4_000;
    pub const ADVERT_BURST: u64 = 16_000;
    /// All adverts are restated this often, because a full queue or the quota may have dropped one.
    pub const RESTATE_INTERVAL: Duration = Duration::from_secs(60);
    /// An advert that is not restated within this time after a subscription or a new link is removed.
    pub const RESTATE_TIMEOUT: Duration = Duration::from_secs(15);
    /// A peer may request this many times a kind's quota: the replica's own artifacts and those that it relays.
    pub const SERVING_FACTOR: u64 = 4;
}

pub mod artifact_fetching {
    use std::time::Duration;

    pub const MAX_FETCHES_PER_URGENCY: usize = 8;
    /// Larger artifacts are background traffic, so that withheld ones cannot occupy the budget of batches.
    pub const MAX_URGENT_BYTES: u32 = 64 << 10;
    /// After this time a fetch returns to the end of its queue and is charged again.
    pub const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
}
