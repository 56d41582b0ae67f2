use stockade_types::{BatchContent, FORMAT_VERSION, Parameters, RULES_VERSION, testing::TestGroup};

use super::*;

const MAX_LIFETIME_MS: u64 = 10_000;
const YEAR_MS: u64 = 365 * 86_400_000;

type Block = (BlockHeader, Vec<Arc<Batch>>);

struct BlockGenerator {
    group: TestGroup,
    rng: fastrand::Rng,
    /// Later blocks repeat some of these.
    messages: Vec<Message>,
}

impl BlockGenerator {
    fn new(seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let max_live_messages = if rng.bool() { 1_000 } else { 100_000 };
        let parameters =
            Parameters { max_live_messages, max_lifetime_ms: MAX_LIFETIME_MS, ..Parameters::default() };
        Self { group: TestGroup::with_parameters(4, parameters), rng, messages: Vec::new() }
    }

    fn create_ledger(&self) -> Ledger {
        Ledger::new(LedgerState::from_group_id(self.group.membership.group_id))
    }

    /// Returns a message that may be a duplicate, expired, or beyond the maximum lifetime.
    fn draw_message(&mut self, timestamp_ms: u64) -> Message {
        if self.messages.is_empty() || self.rng.u8(..5) > 0 {
            let expires_at_ms =
                (timestamp_ms + self.rng.u64(..MAX_LIFETIME_MS + 2_000)).saturating_sub(1_000);
            let nonce = self.rng.u128(..).to_le_bytes();
            self.messages
                .push(Message::new(self.group.membership.group_id, &nonce, expires_at_ms, &[]).unwrap());
            return self.messages[self.messages.len() - 1].clone();
        }
        self.messages[self.rng.usize(self.messages.len().saturating_sub(200)..self.messages.len())].clone()
    }

    fn draw_block(&mut self, parent: LedgerHead, step_ms: u64) -> Block {
        let (group_id, timestamp_ms) = (self.group.membership.group_id, parent.timestamp_ms + step_ms);
        let mut batches = Vec::new();
        for lane in self.group.membership.members.iter().flat_map(LaneId::both_of) {
            let content = match self.rng.u8(..3) {
                0 if lane.is_bulk() => {
                    let bytes = self.draw_message(timestamp_ms).get_encoding().clone();
                    BatchContent::Fragment { bytes, is_last: true }
                }
                0 => {
                    let message_count = self.rng.usize(..120);
                    BatchContent::Messages(
                        (0..message_count).map(|_| self.draw_message(timestamp_ms)).collect(),
                    )
                }
                _ => continue,
            };
            let key = &self.group.keys[lane.get_owner().to_index()];
            batches.push(Arc::new(Batch::seal(group_id, key, 0, LaneTip::empty(lane), content)));
        }
        let header = BlockHeader {
            format_version: if self.rng.u8(..10) == 0 { RULES_VERSION } else { FORMAT_VERSION },
            group_id,
            epoch: 0,
            view: 0,
            height: parent.height + 1,
            parent: parent.digest,
            timestamp_ms,
            backlog_bytes: 0,
            cut: batches.iter().map(|batch| batch.to_tip()).collect(),
            next_epoch: None,
        };
        (header, batches)
    }

    fn execute_block(&self, ledger: &mut Ledger, (header, batches): &Block) {
        ledger.execute_block(header, header.compute_digest(), batches, &self.group.membership);
    }
}

fn assert_equal_ledgers(actual: &Ledger, expected: &Ledger, label: &str) {
    // The pattern is exhaustive, so a new field must be compared too.
    let Ledger { state, dedup, has_version_2_rules, executions } = actual;
    assert_eq!(actual.get_replay_height(), expected.get_replay_height(), "{label}");
    assert!(*dedup == expected.dedup, "the deduplication tables differ, {label}");
    assert_eq!((state, *has_version_2_rules), (&expected.state, expected.has_version_2_rules), "{label}");
    let [blocks, expected_blocks] = [executions, &expected.executions]
        .map(|executions| executions.iter().map(|execution| (execution.head, &execution.block)));
    assert!(blocks.eq(expected_blocks), "the executions differ, {label}");
}

#[test]
fn undone_blocks_leave_the_ledger_as_if_they_were_never_executed() {
    for seed in 0..12 {
        let mut generator = BlockGenerator::new(seed);
        let (mut actual, mut expected) = (generator.create_ledger(), generator.create_ledger());
        for step in 0..40 {
            let parent = expected.get_executed_head();
            for _ in 0..generator.rng.usize(..4) {
                let step_ms = generator.rng.choice([40, 900, 5_000, 20_000, YEAR_MS]).unwrap();
                let block = generator.draw_block(actual.get_executed_head(), step_ms);
                generator.execute_block(&mut actual, &block);
            }
            // Ancestors of the abandoned blocks can become final before the undo.
            for _ in 0..generator.rng.usize(..=expected.executions.len()) {
                let [block, expected_block] = [&mut actual, &mut expected]
                    .map(|ledger| ledger.finalize_block(None, None).unwrap().block);
                assert_eq!(block, expected_block, "seed={seed}, step={step}");
            }
            actual.undo_above(parent.height);
            assert_equal_ledgers(&actual, &expected, &format!("seed={seed}, step={step}"));
            let step_ms = generator.rng.u64(1..1_500);
            let block = generator.draw_block(parent, step_ms);
            [&mut actual, &mut expected]
                .into_iter()
                .for_each(|ledger| generator.execute_block(ledger, &block));
        }
    }
}

/// A stored checkpoint can have a `replay_from_height` that an undone block has held back.
#[test]
fn replay_from_a_lower_height_than_necessary_yields_the_necessary_height() {
    let mut generator = BlockGenerator::new(0);
    let (mut ledger, mut blocks) = (generator.create_ledger(), Vec::new());
    for _ in 0..40 {
        let block = generator.draw_block(ledger.get_head(), 1_000);
        generator.execute_block(&mut ledger, &block);
        blocks.push(ledger.finalize_block(None, None).unwrap().block);
    }
    let mut restarted = Ledger::new(ledger.get_state().clone());
    blocks[1..].iter().for_each(|block| restarted.replay_block(block));
    assert!(ledger.get_replay_height() >= 30);
    assert_eq!(restarted.get_replay_height(), ledger.get_replay_height());
}
