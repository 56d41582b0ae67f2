//! What a message counts toward the bound of a queue.

use stockade_types::Message;

/// Charged per queue entry and per message, in addition to the encoding.
pub(crate) const ENTRY_OVERHEAD_BYTES: usize = 128;

pub(crate) fn get_charged_bytes(messages: &[Message]) -> usize {
    messages.iter().map(|message| ENTRY_OVERHEAD_BYTES + message.get_encoding().len()).sum()
}
