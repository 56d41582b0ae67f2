//! Large messages beside filler in the bulk lanes and the main lanes of `f` members.

use super::*;

const BULK_RATE: u64 = PROVISIONED_RATE / 2;
const FRAGMENT_BYTES: u64 = 61_000;
const LARGEST_BYTES: u64 = MAX_PAYLOAD_BYTES as u64;

/// How the last `f` members fill their bulk lanes.
#[derive(Clone, Copy, Debug)]
enum Filler {
    None,
    /// Messages of this size fill the lane's window.
    Greedy(u64),
    /// The members send one message of this size per block in turn, so that none of them waits.
    Alternating(u64),
}

impl Model {
    fn get_waiting_bulk_bytes(&self, member_index: usize) -> u64 {
        let (tip, batches) = &self.lanes[self.group.keys.len() + member_index];
        batches.back().map_or(0, |batch| batch.header.offset - tip.offset)
    }

    fn offer_large_message(&mut self, member_index: usize, mut size_bytes: u64) {
        let (ordered_tip, batches) = &mut self.lanes[self.group.keys.len() + member_index];
        while size_bytes > 0 {
            let tip = batches.back().map_or(*ordered_tip, |batch| batch.to_tip());
            let mut batch =
                Batch::decode(self.group.membership.group_id, self.template.encoding.clone()).unwrap();
            (batch.header.lane, batch.header.sequence) = (tip.lane, tip.sequence + 1);
            batch.header.offset = tip.offset + size_bytes.min(FRAGMENT_BYTES);
            size_bytes = size_bytes.saturating_sub(FRAGMENT_BYTES);
            batch.header.kind = if size_bytes > 0 { BatchKind::Fragment } else { BatchKind::LastFragment };
            batches.push_back(Arc::new(batch));
        }
    }

    fn run_block_beside(&mut self, filler: Filler) {
        let member_count = self.group.keys.len();
        let honest_count = member_count - (member_count - 1) / 3;
        let mut rates = create_zipf_rates(honest_count as u64, HONEST_RATE);
        match filler {
            Filler::None => {}
            Filler::Greedy(size_bytes) => {
                for index in honest_count..member_count {
                    while self.get_waiting_bulk_bytes(index) + size_bytes <= stockade_types::BULK_WINDOW_BYTES
                    {
                        self.offer_large_message(index, size_bytes);
                    }
                }
            }
            Filler::Alternating(size_bytes) => {
                let height = (self.now - Instant(0)).div_duration_f64(INTERVAL) as usize;
                if (honest_count..member_count).all(|index| self.get_waiting_bulk_bytes(index) == 0) {
                    self.offer_large_message(
                        honest_count + height % (member_count - honest_count),
                        size_bytes,
                    );
                }
            }
        }
        if !matches!(filler, Filler::None) {
            rates = add_fillers(&rates, FILLER_RATE);
        }
        let outcome = self.run_blocks(1, &rates);
        assert!(outcome.waiting_counts[..honest_count].iter().all(|&count| count == 0), "{outcome:?}");
    }

    /// Offers 1 MB once a second to each of `entries` in turn, and returns the most blocks that one of them has needed.
    fn measure_large_messages(&mut self, entries: impl Iterator<Item = usize>, filler: Filler) -> u64 {
        let measure_message = |entry| {
            self.offer_large_message(entry, 1_000_000);
            let count_wait = |_| {
                self.run_block_beside(filler);
                u64::from(self.get_waiting_bulk_bytes(entry) > 0)
            };
            1 + (0..BLOCKS_PER_S).map(count_wait).sum::<u64>()
        };
        entries.map(measure_message).max().unwrap_or(0)
    }

    /// Returns the bytes per second of member 0's bulk lane and of all lanes in 30 s, in which the former always waits.
    fn measure_backlogged_rates(&mut self, filler: Filler) -> [u64; 2] {
        let get_offsets = |model: &Self| {
            [model.lanes[model.group.keys.len()].0.offset, model.lanes.iter().map(|lane| lane.0.offset).sum()]
        };
        let start_offsets = get_offsets(self);
        for _ in 0..30 * BLOCKS_PER_S {
            while self.get_waiting_bulk_bytes(0) < 1_000_000 {
                self.offer_large_message(0, 200_000);
            }
            self.run_block_beside(filler);
        }
        std::array::from_fn(|index| (get_offsets(self)[index] - start_offsets[index]) / 30)
    }
}

fn start_model(member_count: usize) -> Model {
    let mut model = Model::new(member_count);
    model.run_blocks(
        5 * BLOCKS_PER_S,
        &create_zipf_rates((member_count - (member_count - 1) / 3) as u64, HONEST_RATE),
    );
    model
}

#[test]
fn first_message_of_a_lane_overtakes_filler_from_its_onset() {
    for (member_count, honest_count) in [(13, 9), (40, 27)] {
        let expected_count = start_model(member_count).measure_large_messages(0..honest_count, Filler::None);
        for size_bytes in [40_000, 1_000_000, LARGEST_BYTES] {
            let block_count =
                start_model(member_count).measure_large_messages(0..honest_count, Filler::Greedy(size_bytes));
            assert!(
                block_count <= expected_count + 1,
                "member_count={member_count}, size_bytes={size_bytes}: {block_count} blocks against {expected_count}"
            );
        }
    }
}

#[test]
fn established_lane_keeps_its_rate_and_its_latency_beside_any_filler() {
    for member_count in [4, 13, 40] {
        for filler in [Filler::Greedy(LARGEST_BYTES), Filler::Greedy(100_000), Filler::Alternating(300_000)] {
            let mut model = start_model(member_count);
            let expected_count = model.measure_large_messages([0; 20].into_iter(), Filler::None);
            let block_count = model.measure_large_messages([0; 70].into_iter(), filler);
            assert!(
                block_count <= expected_count + 1,
                "member_count={member_count}, {filler:?}: {block_count} blocks against {expected_count}"
            );
        }
    }
}

/// Shedding leaves a quarter of the bulk rate, which is less than the lane had before the filler.
#[test]
fn established_lane_keeps_its_rate_beside_filler_on_hosts_that_are_short_of_cpu() {
    let mut model = start_model(13);
    model.measure_large_messages([0; 20].into_iter(), Filler::None);
    model.is_short_of_cpu = true;
    model.measure_large_messages([0; 20].into_iter(), Filler::Greedy(LARGEST_BYTES));
    let waiting_bytes = model.get_waiting_bulk_bytes(0);
    assert!(waiting_bytes <= 1_000_000, "an established lane lost its rate: waiting_bytes={waiting_bytes}");
}

#[test]
fn filler_that_came_first_neither_raises_the_bulk_rate_nor_takes_an_equal_share_of_another_lane() {
    for member_count in [13, 40] {
        for filler in
            [Filler::Greedy(LARGEST_BYTES), Filler::Alternating(100_000), Filler::Alternating(300_000)]
        {
            let mut model = start_model(member_count);
            (0..20 * BLOCKS_PER_S).for_each(|_| model.run_block_beside(filler));
            let [own_rate, total_rate] = model.measure_backlogged_rates(filler);
            let context =
                format!("member_count={member_count}, {filler:?}: {own_rate} of {total_rate} bytes/s");
            assert!(own_rate >= BULK_RATE / member_count as u64 * 9 / 10, "{context}");
            // A loan, and the saved bytes or the messages that had begun to travel.
            let burst_bytes = 4 * BULK_RATE + crate::tuning::MAX_ADVANCE_BYTES;
            assert!(total_rate < PROVISIONED_RATE + BULK_RATE + burst_bytes / 30, "{context}");
        }
    }
}

#[test]
fn backlogged_lane_gets_all_that_the_main_lanes_leave() {
    let [rate, _] = start_model(13).measure_backlogged_rates(Filler::None);
    assert!(rate > PROVISIONED_RATE + BULK_RATE - HONEST_RATE, "rate={rate}");
}
