//! The `[results]` table: every member's service answers each message, and the clients wait for the proven answers.

use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stockade_client::{Client, SavedMessage};
use stockade_types::{Digest, MAX_RESULT_BYTES};

use crate::range_check::check_range;

/// Beside the member's `config.toml`.
const SETTINGS_FILE_NAME: &str = "results.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ResultLoad {
    /// Of each result. With 0 the service gives none, which shows what the service alone costs.
    pub bytes: usize,
    /// The share of the saved messages whose result a client awaits.
    pub read_percent: f64,
}

impl ResultLoad {
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        check_range("results.bytes", self.bytes as f64, 0.0, MAX_RESULT_BYTES as f64)?;
        check_range("results.read_percent", self.read_percent, 0.0, if self.bytes == 0 { 0.0 } else { 100.0 })
    }

    pub fn write_settings(&self, directory: &Path) -> anyhow::Result<()> {
        Ok(fs::write(directory.join(SETTINGS_FILE_NAME), serde_json::to_vec(self)?)?)
    }

    /// Returns `None` unless the runner has written the settings beside `config_path`.
    pub(crate) fn read_settings(config_path: &Path) -> anyhow::Result<Option<Self>> {
        let path = config_path.with_file_name(SETTINGS_FILE_NAME);
        path.exists().then(|| Ok(serde_json::from_slice(&fs::read(path)?)?)).transpose()
    }

    pub(crate) fn compute_result(&self, message_id: Digest) -> Bytes {
        message_id.0.iter().copied().cycle().take(self.bytes).collect()
    }

    /// Returns the time from this call to the verified result of `saved`, or `None` if none arrives. Fails for a wrong one.
    pub(crate) async fn time_result(
        &self,
        client: &Client,
        saved: &SavedMessage,
    ) -> anyhow::Result<Option<Duration>> {
        let started_at = Instant::now();
        let Ok(proven) = client.wait_for_saved_result(saved).await else { return Ok(None) };
        anyhow::ensure!(
            proven.result == self.compute_result(saved.message_id),
            "the result at index {} is wrong",
            saved.index
        );
        Ok(Some(started_at.elapsed()))
    }
}
