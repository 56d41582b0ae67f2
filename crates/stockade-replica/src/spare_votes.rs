//! Detects that a quorum needs nearly every vote that arrives, as it does while `f` members withhold theirs.
//!
//! Rationale: only then does a lost vote delay a certificate, so only then are extra datagrams worth their CPU.
//! Memory: O(1).

use std::time::Duration;

use stockade_consensus::{BlockId, VoteTable};
use stockade_types::{Instant, MemberSet, Thresholds};

/// A spare vote must arrive within this time of the certificate.
const SPARE_VOTE_TIMEOUT: Duration = Duration::from_millis(8);
/// A group that has stalled may need any member.
const SIGNERS_LIFETIME: Duration = Duration::from_millis(500);
const REQUIRED_SPARE_VOTES: usize = 2;
/// Long enough that attackers gain nothing by alternating between voting and withholding.
const LACKING_DURATION: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(crate) struct SpareVotes {
    /// A block with a prepare certificate, and when to count its votes.
    sample: Option<(BlockId, Instant)>,
    /// One bit per recent sample, newest lowest; set if the sample had too few votes.
    history: u8,
    lacking_until: Instant,
    /// The signers of the newest certificate, and until when they count as needed.
    signers: (MemberSet, Instant),
}

impl SpareVotes {
    pub fn is_lacking(&self, now: Instant) -> bool {
        now < self.lacking_until
    }

    /// Returns the signers of the newest certificate, while blocks are certified without spare votes.
    pub fn get_needed_signers(&self, now: Instant) -> Option<MemberSet> {
        (now < self.signers.1 && self.history == u8::MAX).then_some(self.signers.0)
    }

    pub fn record_signers(&mut self, now: Instant, signers: MemberSet) {
        self.signers = (signers, now + SIGNERS_LIFETIME);
    }

    pub fn observe_certificate(&mut self, now: Instant, block: BlockId, noise: Duration) {
        self.sample.get_or_insert((block, now + SPARE_VOTE_TIMEOUT + noise));
    }

    pub fn count_votes(&mut self, now: Instant, votes: &VoteTable, thresholds: Thresholds) {
        let Some((block, _)) = self.sample.take_if(|sample| now >= sample.1) else { return };
        let required_count = thresholds.quorum + REQUIRED_SPARE_VOTES.min(thresholds.max_faulty);
        self.history = self.history << 1
            | u8::from(votes.get_preparers(block.height, block.digest).len() < required_count);
        if self.history & 0b11 == 0b11 {
            self.lacking_until = now + LACKING_DURATION;
        }
    }
}
