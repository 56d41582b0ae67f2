//! What the pool knows of each peer, and has told it.

use std::collections::BTreeMap;

use stockade_gossip::TokenBucket;
use stockade_types::Instant;

use crate::tuning::artifact_exchange::{ADVERT_BURST, ADVERTS_PER_S};

#[derive(Debug)]
pub(super) struct PeerState {
    pub subscribed_kinds: Vec<u16>,
    /// When this replica last sent its subscription on the current link.
    pub subscribed_at: Option<Instant>,
    pub sent_version: u64,
    pub sent_at: Instant,
    pub has_backlog: bool,
    /// When the peer began to restate its adverts.
    pub restating_since: Option<Instant>,
    pub advert_quota: TokenBucket,
    pub serving_quotas: BTreeMap<u16, TokenBucket>,
}

impl Default for PeerState {
    fn default() -> Self {
        Self {
            subscribed_kinds: Vec::new(),
            subscribed_at: None,
            sent_version: 0,
            sent_at: Instant::default(),
            has_backlog: false,
            restating_since: None,
            advert_quota: TokenBucket::new(ADVERTS_PER_S, ADVERT_BURST),
            serving_quotas: BTreeMap::new(),
        }
    }
}

impl PeerState {
    /// Makes the peer restate its adverts.
    pub fn renew_subscription(&mut self) {
        self.subscribed_at = None;
    }

    pub fn reset_kinds(&mut self) {
        self.renew_subscription();
        self.serving_quotas.clear();
    }
}
