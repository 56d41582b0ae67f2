//! The thread that stores the pinned windows. A snapshot that takes minutes must not delay it, and it must not delay a vote.
//!
//! Memory: the outputs that arrive during one write.

use std::{io, sync::mpsc, thread::JoinHandle};

use stockade_replica::StorageInput;
use stockade_storage::Reader;
use stockade_types::{DeliverySummary, GapPins};

use super::spawn_thread;
use crate::notifier::Notifier;

/// The new pins, and fetched summaries of their windows.
type PinChange = (GapPins, Vec<DeliverySummary>);

/// Dropping it waits for the last write.
pub(super) struct PinWriter(Option<(mpsc::Sender<PinChange>, JoinHandle<()>)>);

impl PinWriter {
    /// Reports the stored pins before it returns.
    pub fn start(reader: Reader, notifier: Notifier) -> io::Result<Self> {
        notifier.send_storage_input(StorageInput::Pins(reader.get_pins()));
        let (sender, receiver) = mpsc::channel::<PinChange>();
        let thread = spawn_thread("pins", move || {
            while let Ok((mut pins, mut summaries)) = receiver.recv() {
                for (newer_pins, further_summaries) in receiver.try_iter() {
                    pins = newer_pins;
                    summaries.extend(further_summaries);
                }
                // The replica states a window's end as soon as it has delivered that block.
                reader.wait_for_appended_blocks();
                if let Err(error) = reader.store_pins(pins, &summaries) {
                    tracing::warn!(%error, "cannot store the summaries around the last block of an archive yet");
                }
                notifier.send_storage_input(StorageInput::Pins(reader.get_pins()));
            }
        })?;
        Ok(Self(Some((sender, thread))))
    }

    pub fn store_pins(&self, pins: GapPins, summaries: Vec<DeliverySummary>) {
        self.0.as_ref().map(|(sender, _)| sender.send((pins, summaries)));
    }
}

impl Drop for PinWriter {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            thread.join().ok();
        }
    }
}
