//! The version of the rules under which the service applies a block.
//!
//! Invariant: a service gets no block of a version that it has not stated, and no snapshot that such a block follows.
//! Memory: [`MAX_SUPPORTED_VERSIONS`] versions.

use std::sync::Arc;

use stockade_types::{Membership, is_bug_planted};

use super::Applier;
use crate::service::{ServiceState, lock, state::Outage};

/// Bounds the status, which lists them.
const MAX_SUPPORTED_VERSIONS: usize = 1_024;

impl Applier {
    /// Returns the epoch of the block at `height`, which is at most one above the delivered height.
    pub(super) fn find_membership(&self, height: u64) -> Arc<Membership> {
        let epochs = lock(&self.epochs);
        let number = epochs.get_proofs().partition_point(|proof| proof.closing_header.height < height);
        epochs.get_membership(number as u64).unwrap_or(epochs.get_newest()).clone()
    }

    pub(super) fn load_supported_versions(&mut self) -> Result<(), Outage> {
        let mut versions = self.application.list_supported_versions();
        versions.sort_unstable();
        versions.dedup();
        if versions.len() > MAX_SUPPORTED_VERSIONS {
            let message = format!(
                "the service states {} supported versions, which exceeds the limit of {MAX_SUPPORTED_VERSIONS}",
                versions.len()
            );
            return Err(Outage::new(ServiceState::Failing, message));
        }
        lock(&self.progress.health).supported_versions = versions;
        self.announced_version = None;
        Ok(())
    }

    /// Returns the version of the block at `height`, and fails unless the service supports it.
    pub(super) fn check_version(&self, height: u64) -> Result<u64, Outage> {
        let version = self.find_membership(height).epoch.parameters.service_version;
        let supported_versions = &lock(&self.progress.health).supported_versions;
        if supported_versions.contains(&version) || is_bug_planted("unsupported_service_version_applied") {
            return Ok(version);
        }
        let message = format!(
            "the block at height {height} has service_version {version}, but the service supports only \
             {supported_versions:?}; start a service that supports it on the same state"
        );
        Err(Outage::new(ServiceState::UnsupportedVersion, message))
    }

    /// Returns the height of the last block whose version the service lacks, if it supports all later ones.
    pub(super) fn find_last_unsupported_height(&self) -> Option<u64> {
        let supported_versions = lock(&self.progress.health).supported_versions.clone();
        let epochs = lock(&self.epochs);
        let is_unsupported = |&number: &u64| {
            (epochs.get_membership(number))
                .is_some_and(|epoch| !supported_versions.contains(&epoch.epoch.parameters.service_version))
        };
        let number = (0..=epochs.get_newest().epoch.number).rfind(is_unsupported)?;
        Some(epochs.get_proofs().get(number as usize)?.closing_header.height)
    }

    /// Tells the service the version of its next block, which is at `height`.
    pub(super) fn announce_version(&mut self, height: u64) -> Result<(), Outage> {
        let version = self.check_version(height)?;
        if self.announced_version.replace(version) != Some(version) {
            self.application.set_service_version(version);
        }
        Ok(())
    }
}
