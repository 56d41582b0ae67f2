//! One submission on its way through the service's admission.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use stockade_replica::Precedence;

use super::Message;

/// Messages that are in no call by then get busy replies. It leaves time to repeat a call that has timed out.
pub(super) const SCREENING_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Screening {
    pub token: u64,
    pub messages: Vec<Message>,
    pub precedence: Precedence,
    /// The reasons by index in `messages`.
    pub rejections: BTreeMap<usize, String>,
    /// The length of the prefix of `messages` that the service has judged.
    pub judged_count: usize,
    /// No call with these messages starts from then on.
    pub deadline: Instant,
}

impl Screening {
    pub fn new(token: u64, messages: Vec<Message>, precedence: Precedence, queued_at: Instant) -> Self {
        Self {
            token,
            messages,
            precedence,
            rejections: BTreeMap::new(),
            judged_count: 0,
            deadline: queued_at + SCREENING_TIMEOUT,
        }
    }

    /// Returns the first `count` messages with their verdicts and a new deadline. The others remain, without verdicts.
    pub fn take_first_messages(&mut self, count: usize) -> Self {
        let remainder = self.messages.split_off(count);
        let messages = std::mem::replace(&mut self.messages, remainder);
        let mut head = Self::new(self.token, messages, self.precedence, Instant::now());
        head.judged_count = std::mem::take(&mut self.judged_count).min(count);
        head.rejections = std::mem::take(&mut self.rejections);
        head.rejections.retain(|&index, _| index < count);
        self.token += count as u64;
        head
    }

    pub fn get_unjudged_messages(&self) -> &[Message] {
        &self.messages[self.judged_count..]
    }

    pub fn get_charged_bytes(&self) -> usize {
        crate::queue_charge::get_charged_bytes(&self.messages)
    }
}
