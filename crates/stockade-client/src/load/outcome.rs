//! How one message of a load ended.

use std::time::Duration;

use super::schedule::ScheduledMessage;
use crate::SubmitOutcome;

/// The result of one scheduled message.
#[derive(Clone, Debug)]
pub struct MessageOutcome {
    /// The message's position in the schedule.
    pub sequence: u64,
    /// Its entry of the schedule.
    pub scheduled: ScheduledMessage,
    /// From the scheduled time to the verified receipt or the final error.
    pub latency: Duration,
    /// From the scheduled time until the generator had created the message.
    pub lateness: Duration,
    /// The result with its history.
    pub outcome: SubmitOutcome,
}
