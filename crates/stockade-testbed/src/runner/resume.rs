//! Lets a fleet host whose runner was killed, as by a power cut, continue its run when the command is repeated.
//!
//! Invariant: a receipt is handed to the kernel as soon as it is verified, so the audit also covers the last ones
//! before the cut, provided that the output directory keeps them. Measurements are saved once a second.
//! Size: 40 bytes per receipt, deleted when the run's measurements have been written.

use std::{fs, path::PathBuf};

use anyhow::Context;
use stockade_types::Digest;

use super::{FleetOptions, group::Group, load_recorder::RECEIPT_BYTES, lock};
use crate::measurements::GroupMeasurements;

impl FleetOptions {
    pub fn get_resume_directory(&self) -> PathBuf {
        self.output_directory.join(format!("{}-{}.unfinished", self.host, self.start_unix_ms))
    }
}

fn get_path(group: &Group, extension: &str) -> Option<PathBuf> {
    Some(
        group
            .run
            .options
            .fleet
            .as_ref()?
            .get_resume_directory()
            .join(format!("group-{}.{extension}", group.placement.index)),
    )
}

pub(super) fn save_state(group: &Group) -> anyhow::Result<()> {
    let Some(path) = get_path(group, "json") else { return Ok(()) };
    fs::write(path.with_extension("new"), serde_json::to_vec(&group.copy_measurements())?)?;
    Ok(fs::rename(path.with_extension("new"), path)?)
}

/// Loads what an earlier process of this run saved, if anything, and opens the receipt journal.
pub(super) fn restore_state(group: &Group) -> anyhow::Result<()> {
    let Some(state_path) = get_path(group, "json") else { return Ok(()) };
    fs::create_dir_all(state_path.parent().expect("the path has a directory"))?;
    let mut recorder = lock(&group.load);
    if state_path.exists() {
        let mut measurements: GroupMeasurements = serde_json::from_slice(&fs::read(&state_path)?)
            .with_context(|| format!("{} is damaged", state_path.display()))?;
        recorder.measurements = std::mem::take(&mut measurements.load);
        // A restart ends every fault that the earlier process had applied.
        for (&index, fault) in &mut measurements.faults {
            let planned =
                group.run.scenario.faults.get(index).context("the saved state is of another scenario")?;
            fault.end_s = fault.end_s.or(Some(planned.get_end_s()));
        }
        *lock(&group.measurements) = measurements;
    }
    let journal_path = state_path.with_extension("receipts");
    let journal = fs::OpenOptions::new().create(true).append(true).open(&journal_path)?;
    let bytes = fs::read(&journal_path)?;
    let (entries, _torn_tail) = bytes.as_chunks::<RECEIPT_BYTES>();
    for entry in entries {
        let (index, message_id) =
            (u64::from_le_bytes(entry[..8].try_into()?), Digest(entry[8..].try_into()?));
        if message_id != Digest::ZERO {
            recorder.record_receipt(index, message_id);
        }
    }
    journal.set_len((entries.len() * RECEIPT_BYTES) as u64)?;
    recorder.receipt_journal = Some(journal);
    Ok(())
}
