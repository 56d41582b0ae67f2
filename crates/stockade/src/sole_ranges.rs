//! Which blocks and results the group would lose with one replica's disk.
//!
//! Invariant: a block has another copy only at a member that has answered, is not draining, states that the block is
//! intact, and keeps it permanently if the replica does.
//! If at most `f` members state a copy, each must supply those blocks, with their proofs; see [`CopyCheck`].
//! Without a read, a result needs `f + 1` such copies, which can sign it whatever becomes of its stored proofs.

use std::{collections::BTreeMap, ops::RangeInclusive, pin::pin, time::Duration};

use futures_util::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use stockade_client::{Client, ErrorCode, FailureKind, ReplicaFailure};
use stockade_node::HeldHistory;
use stockade_types::{HeightRanges, MemberSet, ReplicaId};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::output::print_progress;

/// A member that lacks a tenth of the blocks passes with a probability of 0.1%.
const SAMPLE_BLOCK_COUNT: usize = 64;
const MAX_CONCURRENT_READS: usize = 4;
/// For all attempts to read one block, or to extend its proof.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// A read of more blocks is announced, and outdates what the members have stated before it.
pub const LONG_READ_BLOCKS: u64 = 1_024;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A further member's statement can make the samples unnecessary.
const STATEMENT_TIMEOUT: Duration = Duration::from_millis(500);
/// Two members determine their expired heights at different times, which differ by at most this many blocks.
const MAX_EXPIRY_SKEW_BLOCKS: u64 = 256;

/// Returns what a replica that does not answer may hold.
pub fn create_complete_archive() -> HeldHistory {
    let (held_ranges, damaged_ranges) = ((1..=u64::MAX).into(), HeightRanges::default());
    HeldHistory {
        held_ranges,
        damaged_ranges,
        retention_s: None,
        expired_height: 0,
        held_results: None,
        is_ready: false,
        is_draining: false,
    }
}

/// Returns `None` if `replica` gives no valid answer.
pub async fn fetch_history(client: Client, replica: ReplicaId) -> Option<HeldHistory> {
    serde_json::from_value(client.get_status(replica).await.ok()?).ok()
}

/// Returns whether `other` stays, and is an archive if `member` is one.
fn is_lasting_holder(other: &HeldHistory, member: &HeldHistory) -> bool {
    !other.is_draining && (member.retention_s.is_some() || other.retention_s.is_none())
}

/// Returns the heights of `member` that `other` makes dispensable.
fn list_covered_heights(other: &HeldHistory, member: &HeldHistory) -> HeightRanges {
    if !is_lasting_holder(other, member) {
        return HeightRanges::default();
    }
    let mut heights = other.held_ranges.clone();
    // A ready replica follows the group, whatever later height `member` states.
    if let Some(last_height) = heights.get_last_height().filter(|_| other.is_ready) {
        heights.insert_range(last_height..=u64::MAX);
    }
    let mut heights = heights.compute_difference(&other.damaged_ranges);
    // The two replicas determine their expired heights at different times.
    if other.retention_s.is_some() && other.retention_s >= member.retention_s {
        heights.insert_range(1..=other.expired_height);
    }
    heights
}

/// Returns the unexpired heights of `member` of which none of `others` has a copy. A block that is damaged at `member` is
/// included, since its intact batches may be the only ones.
pub fn list_sole_ranges<'a>(
    member: &HeldHistory,
    others: impl IntoIterator<Item = &'a HeldHistory>,
) -> HeightRanges {
    let unexpired_ranges = member.held_ranges.compute_difference(&(1..=member.expired_height).into());
    others.into_iter().fold(unexpired_ranges, |ranges, other| {
        ranges.compute_difference(&list_covered_heights(other, member))
    })
}

/// Returns whether the results that `other` has are copies of those of `member`.
pub fn is_result_holder(other: &HeldHistory, member: &HeldHistory) -> bool {
    // A replica whose service has diverged serves no results.
    other.is_ready && is_lasting_holder(other, member)
}

/// Returns the indexes for which `other` counts as a copy of the results of `member`.
pub fn list_covered_indexes(other: &HeldHistory, member: &HeldHistory) -> HeightRanges {
    let Some(results) = other.held_results.as_ref().filter(|_| is_result_holder(other, member)) else {
        return HeightRanges::default();
    };
    let mut indexes = results.index_ranges.clone();
    indexes.extend(results.next_index.map(|index| index..=u64::MAX));
    if other.retention_s >= member.retention_s {
        indexes.extend(results.expired_end_index.checked_sub(1).map(|index| 0..=index));
    }
    indexes
}

/// Returns the indexes of the unexpired results of `member` that fewer than `min_copy_count` of `others` list. They
/// include the gaps in its unlisted ranges.
pub fn list_needed_results<'a>(
    member: &HeldHistory,
    others: impl IntoIterator<Item = &'a HeldHistory>,
    min_copy_count: usize,
) -> HeightRanges {
    let Some(results) = &member.held_results else { return HeightRanges::default() };
    let unexpired = results
        .index_ranges
        .compute_union(&results.unlisted_ranges)
        .compute_intersection(&(results.expired_end_index..=u64::MAX).into());
    // Element `k` has the indexes with at most `k` copies so far.
    let mut indexes_by_copy_count = vec![unexpired; min_copy_count];
    for covered in others.into_iter().map(|other| list_covered_indexes(other, member)) {
        let mut with_fewer_copies = HeightRanges::default();
        for indexes in &mut indexes_by_copy_count {
            let remaining = indexes.compute_difference(&covered).compute_union(&with_fewer_copies);
            with_fewer_copies = std::mem::replace(indexes, remaining);
        }
    }
    indexes_by_copy_count.pop().unwrap_or_default()
}

/// Returns from how many members a client needs a result.
pub fn get_min_result_copies(client: &Client) -> usize {
    client.get_epochs().get_newest().thresholds.one_honest
}

/// How the copies that at most `f` members state are checked. It is valid for one command.
#[derive(Default)]
pub struct CopyCheck {
    /// Whether a random sample suffices, because a learner fetches the blocks before their holder leaves. It also suffices
    /// for a member that does not answer, whose blocks are only assumed, and which no refusal would make readable.
    pub has_learner: bool,
    /// The blocks that each member has supplied, apart from the samples.
    pub supplied_heights: BTreeMap<ReplicaId, HeightRanges>,
}

impl CopyCheck {
    pub fn count_supplied_blocks(&self) -> u64 {
        self.supplied_heights.values().map(HeightRanges::count_heights).sum()
    }
}

/// The members' verified blocks.
trait BlockSource {
    /// Yields one item per block, until a failure.
    fn stream_blocks(
        &self,
        holder: ReplicaId,
        heights: RangeInclusive<u64>,
    ) -> impl Stream<Item = Result<(), ReplicaFailure>>;

    /// See [`Client::count_verified_summary_ranges`].
    fn count_verified_summary_ranges(&self) -> u64;
}

impl BlockSource for Client {
    fn stream_blocks(
        &self,
        holder: ReplicaId,
        heights: RangeInclusive<u64>,
    ) -> impl Stream<Item = Result<(), ReplicaFailure>> {
        let receive_blocks = |blocks| {
            stream::try_unfold(blocks, async |mut blocks: stockade_client::BlockStream| {
                blocks.receive_block().await.map(|_| Some(((), blocks)))
            })
        };
        self.subscribe_blocks(holder, heights).map_ok(receive_blocks).try_flatten_stream()
    }

    fn count_verified_summary_ranges(&self) -> u64 {
        Client::count_verified_summary_ranges(self)
    }
}

/// What the other members hold.
#[derive(Default)]
pub struct Copies {
    /// A member that has failed to supply a block holds nothing here.
    pub histories: BTreeMap<ReplicaId, HeldHistory>,
    /// One sentence for each such member.
    pub failures: String,
    checked_members: MemberSet,
}

impl Copies {
    /// Returns the blocks of `members` that the unchecked `holder` must have, and that at most `f` members state.
    fn list_doubtful_heights(
        &self,
        holder: ReplicaId,
        members: &[HeldHistory],
        one_honest: usize,
    ) -> HeightRanges {
        let Some(history) = self.histories.get(&holder).filter(|_| !self.checked_members.contains(holder))
        else {
            return HeightRanges::default();
        };
        let get_last_height = |history: &HeldHistory| history.held_ranges.get_last_height().unwrap_or(0);
        // A ready holder must have every block that a correct member has.
        let reached = self.histories.values().map(|history| 0..=get_last_height(history));
        let group_height = HeightRanges::from_overlaps(reached, one_honest).get_last_height().unwrap_or(0);
        let mut heights = HeightRanges::default();
        for member in members {
            let covered =
                Vec::from_iter(self.histories.values().map(|other| list_covered_heights(other, member)));
            let corroborated =
                HeightRanges::from_overlaps(covered.iter().flat_map(HeightRanges::iter_ranges), one_honest);
            let max_expired_height = member
                .retention_s
                .map_or(0, |_| member.expired_height.saturating_add(MAX_EXPIRY_SKEW_BLOCKS));
            let expired_height = history.expired_height.min(max_expired_height);
            let last_height = match get_last_height(member) {
                u64::MAX => group_height.max(get_last_height(history)),
                last_height => last_height,
            };
            let stated =
                list_sole_ranges(member, []).compute_intersection(&list_covered_heights(history, member));
            let stated =
                stated.compute_intersection(&(expired_height.saturating_add(1)..=last_height).into());
            heights.extend(stated.compute_difference(&corroborated).iter_ranges());
        }
        heights
    }

    fn has_doubtful_heights(&self, members: &[HeldHistory], one_honest: usize) -> bool {
        self.histories
            .keys()
            .any(|&holder| !self.list_doubtful_heights(holder, members, one_honest).is_empty())
    }

    async fn check_statements(
        &mut self,
        members: &[HeldHistory],
        one_honest: usize,
        check: &mut CopyCheck,
        source: &impl BlockSource,
    ) {
        let is_read_completely = |member: &&HeldHistory| {
            !check.has_learner && member.held_ranges.get_last_height() != Some(u64::MAX)
        };
        let answering_members = Vec::from_iter(members.iter().filter(is_read_completely).cloned());
        for holder in Vec::from_iter(self.histories.keys().copied()) {
            let heights = self.list_doubtful_heights(holder, members, one_honest);
            if heights.is_empty() {
                continue;
            }
            let required_heights = self.list_doubtful_heights(holder, &answering_members, one_honest);
            self.checked_members.insert(holder);
            // The sample comes first, so that a copy with a large gap is refused at once.
            let supplied_heights = check.supplied_heights.entry(holder).or_default();
            let sample = draw_sample(&heights.compute_difference(supplied_heights));
            let reads = stream::iter(sample).map(|height| read_blocks(source, holder, height..=height));
            let mut outcome = reads.buffer_unordered(MAX_CONCURRENT_READS).try_collect::<()>().await;
            if outcome.is_ok() {
                outcome = read_remaining_blocks(source, holder, &required_heights, supplied_heights).await;
            }
            if let Err((height, cause)) = outcome {
                self.failures += &format!(
                    ". Replica {holder} states a copy, but has not supplied block {height}: {cause}"
                );
                let empty = HeldHistory { held_ranges: HeightRanges::default(), ..create_complete_archive() };
                self.histories.insert(holder, empty);
            }
        }
    }
}

/// Returns the first of `heights`, which a pruning member lacks, and random others up to [`SAMPLE_BLOCK_COUNT`].
fn draw_sample(heights: &HeightRanges) -> Vec<u64> {
    let (mut remaining, mut sample, mut offset) = (heights.clone(), Vec::new(), 0);
    while sample.len() < SAMPLE_BLOCK_COUNT {
        let find_height = |range: std::ops::RangeInclusive<u64>| {
            let height = range.start().checked_add(offset).filter(|height| range.contains(height));
            offset = offset.saturating_sub((range.end() - range.start()).saturating_add(1));
            height
        };
        let Some(height) = remaining.iter_ranges().find_map(find_height) else { break };
        remaining.remove_range(height..=height);
        sample.push(height);
        offset = rand::random_range(0..remaining.count_heights().max(1));
    }
    sample
}

/// Adds to `supplied_heights` until it has all of `heights`. It uses one stream, since a member may allow only one.
async fn read_remaining_blocks(
    source: &impl BlockSource,
    holder: ReplicaId,
    heights: &HeightRanges,
    supplied_heights: &mut HeightRanges,
) -> Result<(), (u64, String)> {
    let heights = heights.compute_difference(supplied_heights);
    if heights.count_heights() > LONG_READ_BLOCKS {
        print_progress(format_args!(
            "Reading the blocks {heights} from replica {holder}, since at most f members state a copy of them"
        ));
    }
    for range in heights.iter_ranges() {
        let outcome = read_blocks(source, holder, range.clone()).await;
        let last_height = outcome.as_ref().map_or_else(|(height, _)| height - 1, |()| *range.end());
        supplied_heights.insert_range(*range.start()..=last_height);
        outcome?;
    }
    Ok(())
}

/// Continues after each failure that says nothing about the holder's disk, until no block and no part of a proof has
/// arrived for [`READ_TIMEOUT`]. An error has the first height that is missing.
async fn read_blocks(
    source: &impl BlockSource,
    holder: ReplicaId,
    heights: RangeInclusive<u64>,
) -> Result<(), (u64, String)> {
    let is_transient = |failure: &ReplicaFailure| {
        matches!(
            failure.kind,
            FailureKind::Refused(ErrorCode::Busy | ErrorCode::Unavailable)
                | FailureKind::Connection
                | FailureKind::Timeout
        ) && !stockade_types::is_bug_planted("transient_failure_denies_a_copy")
    };
    let ((mut height, last_height), mut deadline) = (heights.into_inner(), Instant::now() + READ_TIMEOUT);
    let mut cause = format!("no answer within {READ_TIMEOUT:?}");
    loop {
        let range_count = source.count_verified_summary_ranges();
        let mut blocks = pin!(source.stream_blocks(holder, height..=last_height));
        let failure = loop {
            match timeout_at(deadline, blocks.next()).await {
                Ok(Some(Ok(()))) if height == last_height => return Ok(()),
                Ok(Some(Ok(()))) => (height, deadline) = (height + 1, Instant::now() + READ_TIMEOUT),
                Ok(Some(Err(failure))) => break failure,
                Ok(None) | Err(_) => return Err((height, cause)),
            }
        };
        if failure.kind == FailureKind::Unproven && source.count_verified_summary_ranges() > range_count {
            deadline = Instant::now() + READ_TIMEOUT;
        } else if is_transient(&failure) && Instant::now() < deadline {
            cause = format!("{} (retried for {READ_TIMEOUT:?})", failure.detail);
            sleep(RETRY_DELAY).await;
        } else {
            return Err((height, failure.detail.to_string()));
        }
    }
}

/// Asks `replicas` for their histories, and stops once those leave no sole range and no needed result at any of `members`.
pub async fn fetch_copies(
    client: &Client,
    replicas: MemberSet,
    members: &[HeldHistory],
    check: &mut CopyCheck,
) -> Copies {
    let start_fetch = |replica| {
        let fetch = fetch_history(client.clone(), replica);
        async move { Some((replica, fetch.await?)) }
    };
    let (mut fetches, mut copies) = (JoinSet::from_iter(replicas.iter().map(start_fetch)), Copies::default());
    let one_honest = get_min_result_copies(client);
    loop {
        let is_needed = members.iter().any(|member| {
            !list_sole_ranges(member, copies.histories.values()).is_empty()
                || !list_needed_results(member, copies.histories.values(), one_honest).is_empty()
        });
        let is_doubtful = copies.has_doubtful_heights(members, one_honest);
        let answer = match (is_needed, is_doubtful) {
            (true, _) => fetches.join_next().await,
            (false, true) => timeout(STATEMENT_TIMEOUT, fetches.join_next()).await.unwrap_or_default(),
            (false, false) => None,
        };
        match answer {
            Some(answer) => copies.histories.extend(answer.ok().flatten()),
            None if is_doubtful => copies.check_statements(members, one_honest, check, client).await,
            None => return copies,
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// Returns a ready archive of the heights 1 to 2,000, with `changes`.
    fn create_history(changes: &Value) -> HeldHistory {
        let mut status = json!({
            "held_ranges": [[1, 2_000]], "damaged_ranges": [], "expired_height": 0, "is_ready": true, "is_draining": false,
        });
        status.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        serde_json::from_value(status).unwrap()
    }

    fn assert_sole_ranges(member: &Value, others: &[Value], expected: &str) {
        let histories: Vec<_> = others.iter().map(create_history).collect();
        assert_eq!(
            list_sole_ranges(&create_history(member), &histories).to_string(),
            expected,
            "{member} {others:?}"
        );
    }

    #[test]
    fn archive_that_is_catching_up_replaces_no_complete_archive() {
        for (held_ranges, is_ready, expected) in [
            (json!([]), false, "1 to 2000"),
            (json!([[1, 399]]), false, "400 to 2000"),
            (json!([[1, 1_999]]), true, "none"),
            (json!([[1, 2_000]]), false, "none"),
        ] {
            assert_sole_ranges(
                &json!({}),
                &[json!({"held_ranges": held_ranges, "is_ready": is_ready})],
                expected,
            );
        }
    }

    #[test]
    fn archive_needs_an_intact_and_permanent_copy_of_each_block() {
        let with_gap = json!({"held_ranges": [[1, 10], [500, 2_000]]});
        let with_damage = json!({"damaged_ranges": [[7, 7], [20, 21]]});
        for (others, expected) in [
            (vec![], "1 to 2000"),
            (vec![json!({"retention_s": 86_400}), json!({"is_draining": true})], "1 to 2000"),
            (vec![with_gap.clone()], "11 to 499"),
            (vec![with_gap, with_damage.clone()], "20 to 21"),
        ] {
            assert_sole_ranges(&json!({}), &others, expected);
        }
        assert_sole_ranges(&with_damage, &[json!({"damaged_ranges": [[7, 8]]})], "7 to 8");
    }

    #[test]
    fn result_needs_enough_copies_at_ready_members_until_it_expires() {
        let create_holder = |index_ranges: Value, expired_end_index: u64, next_index: u64| {
            let results = json!({"index_ranges": index_ranges, "expired_end_index": expired_end_index, "next_index": next_index});
            create_history(&json!({"retention_s": 60, "held_results": results}))
        };
        let member = create_holder(json!([[0, 99]]), 10, 100);
        let (complete, restored) = (member.clone(), create_holder(json!([[50, 99]]), 10, 100));
        for (others, expected) in [
            (vec![], "10 to 99"),
            (vec![complete.clone(), create_history(&json!({}))], "10 to 99"),
            (vec![restored.clone(), complete.clone(), restored.clone()], "10 to 49"),
            (vec![restored.clone(), complete.clone(), create_holder(json!([[0, 39]]), 10, 100)], "40 to 49"),
            (vec![complete.clone(), restored, complete.clone()], "none"),
            (vec![complete.clone(), create_holder(json!([[12, 89]]), 12, 90)], "none"),
            (vec![complete.clone(), HeldHistory { is_ready: false, ..complete.clone() }], "10 to 99"),
            (vec![complete.clone(), HeldHistory { is_draining: true, ..complete.clone() }], "10 to 99"),
        ] {
            assert_eq!(list_needed_results(&member, &others, 2).to_string(), expected, "{others:?}");
        }
        let archive = HeldHistory { retention_s: None, ..create_holder(json!([[0, 99]]), 0, 100) };
        assert_eq!(list_needed_results(&archive, &[archive.clone(), complete], 2).to_string(), "0 to 99");
    }

    #[test]
    fn member_with_retention_needs_no_copy_of_expired_blocks() {
        let member = json!({"retention_s": 60, "expired_height": 900});
        for (retention_s, first_height, expired_height, expected) in
            [(60, 910, 912, "none"), (60, 1_500, 0, "901 to 1499"), (10, 1_800, 1_850, "901 to 1799")]
        {
            let other = json!({"retention_s": retention_s, "held_ranges": [[first_height, 2_000]], "expired_height": expired_height});
            assert_sole_ranges(&member, &[other], expected);
        }
    }

    /// Reads one block with its function. Each [`FailureKind::Unproven`] extends a proof, until the count is used up.
    struct MockSource<F>(F, std::cell::Cell<u64>);

    impl<F: Fn(ReplicaId, u64) -> R, R: Future<Output = Result<(), ReplicaFailure>>> BlockSource
        for MockSource<F>
    {
        fn stream_blocks(
            &self,
            holder: ReplicaId,
            heights: RangeInclusive<u64>,
        ) -> impl Stream<Item = Result<(), ReplicaFailure>> {
            stream::iter(heights).then(move |height| (self.0)(holder, height)).inspect_err(|failure| {
                self.1.update(|count| count.saturating_sub((failure.kind == FailureKind::Unproven).into()))
            })
        }

        fn count_verified_summary_ranges(&self) -> u64 {
            u64::MAX - self.1.get()
        }
    }

    /// Like `check_statements` for a change with a learner, which reads only the sample.
    async fn check_sample<R: Future<Output = Result<(), ReplicaFailure>>>(
        copies: &mut Copies,
        members: &[HeldHistory],
        read_block: impl Fn(ReplicaId, u64) -> R,
    ) {
        let mut check = CopyCheck { has_learner: true, ..CopyCheck::default() };
        copies.check_statements(members, 2, &mut check, &MockSource(read_block, 0.into())).await
    }

    /// Returns the failures of one holder that states all blocks of `member`.
    async fn check_holder(member: HeldHistory, check: &mut CopyCheck, source: &impl BlockSource) -> String {
        let histories = [(ReplicaId::from_index(0), create_history(&json!({})))].into();
        let mut copies = Copies { histories, ..Copies::default() };
        copies.check_statements(&[member], 2, check, source).await;
        copies.failures
    }

    #[tokio::test]
    async fn copy_that_lacks_one_block_does_not_release_the_only_archive() {
        let (missing_height, read_count) = (std::cell::Cell::new(0), std::cell::Cell::new(0));
        let read_block = |_, height| {
            read_count.update(|count| count + 1);
            let failure = create_failure(FailureKind::Refused(ErrorCode::Pruned));
            std::future::ready(if height == missing_height.get() { Err(failure) } else { Ok(()) })
        };
        let (source, member) = (MockSource(read_block, 0.into()), create_history(&json!({})));
        for height in [2, 777, 1_500, 2_000] {
            missing_height.set(height);
            let failures = check_holder(member.clone(), &mut CopyCheck::default(), &source).await;
            assert!(
                failures.contains(&format!("has not supplied block {height}:")),
                "height={height}: {failures}"
            );
        }

        let mut check = CopyCheck::default();
        missing_height.set(0);
        for (member, expected_count) in [
            (create_complete_archive(), SAMPLE_BLOCK_COUNT),
            (member.clone(), SAMPLE_BLOCK_COUNT + 2_000),
            (member, 0),
        ] {
            read_count.set(0);
            assert_eq!(check_holder(member, &mut check, &source).await, "");
            assert_eq!(read_count.get(), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn proof_may_exceed_the_timeout_while_it_advances() {
        const ATTEMPT_COUNT: u64 = 20;
        for advancing_count in [ATTEMPT_COUNT, ATTEMPT_COUNT - 1] {
            let attempt_count = std::cell::Cell::new(0);
            let read_block = |_, height| {
                attempt_count.update(|count| count + u64::from(height == 1));
                let is_unproven = height == 1 && attempt_count.get() <= ATTEMPT_COUNT;
                async move {
                    sleep(READ_TIMEOUT / 3).await;
                    if is_unproven { Err(create_failure(FailureKind::Unproven)) } else { Ok(()) }
                }
            };
            let source = MockSource(read_block, advancing_count.into());
            let failures = check_holder(create_history(&json!({})), &mut CopyCheck::default(), &source).await;
            assert_eq!(failures.is_empty(), advancing_count == ATTEMPT_COUNT, "{failures}");
        }
    }

    /// Returns the sole ranges of an archive, and the number of blocks read. Of `others`, only the first can supply blocks
    /// below height 1,900.
    async fn check_copies(others: &[Value]) -> (String, usize) {
        let histories = (0..).map(ReplicaId::from_index).zip(others.iter().map(create_history)).collect();
        let (mut copies, members) = (Copies { histories, ..Copies::default() }, [create_history(&json!({}))]);
        let read_count = std::cell::Cell::new(0);
        let read_block = |holder: ReplicaId, height| {
            read_count.set(read_count.get() + 1);
            std::future::ready(
                (holder.to_index() == 0 || height >= 1_900)
                    .then_some(())
                    .ok_or(create_failure(FailureKind::Refused(ErrorCode::Pruned))),
            )
        };
        while copies.has_doubtful_heights(&members, 2) {
            check_sample(&mut copies, &members, read_block).await;
        }
        (list_sole_ranges(&members[0], copies.histories.values()).to_string(), read_count.get())
    }

    fn create_failure(kind: FailureKind) -> ReplicaFailure {
        ReplicaFailure { replica: ReplicaId::from_index(0), kind, detail: format!("{kind:?}").into() }
    }

    #[tokio::test]
    async fn transient_failures_of_the_sample_do_not_deny_a_copy() {
        let refusals = [ErrorCode::Busy, ErrorCode::Unavailable].map(FailureKind::Refused);
        let kinds = [refusals, [FailureKind::Connection, FailureKind::Timeout]].concat();
        let members = [create_history(&json!({}))];
        let mut copies = Copies {
            histories: [(ReplicaId::from_index(0), members[0].clone())].into(),
            ..Copies::default()
        };
        let read_count = std::cell::Cell::new(0);
        let read_block = |_, _| {
            let kind = kinds.get(read_count.replace(read_count.get() + 1));
            std::future::ready(kind.copied().map(create_failure).map_or(Ok(()), Err))
        };
        check_sample(&mut copies, &members, read_block).await;
        assert_eq!((copies.failures.as_str(), read_count.get()), ("", SAMPLE_BLOCK_COUNT + kinds.len()));
        assert!(list_sole_ranges(&members[0], copies.histories.values()).is_empty());
    }

    /// The third member states blocks that it lacks.
    #[tokio::test]
    async fn claim_of_one_hostile_member_does_not_release_the_only_archive() {
        let pruning = json!({"retention_s": 60, "held_ranges": [[1_900, 2_000]], "expired_height": 1_899});
        for claim in [
            json!({}),
            json!({"held_ranges": [[1, 1]]}),
            json!({"held_ranges": [[1, u64::MAX]]}),
            json!({"expired_height": u64::MAX}),
        ] {
            let others = [pruning.clone(), pruning.clone(), claim];
            assert_eq!(check_copies(&others).await.0, "1 to 2000", "{others:?}");
        }
        assert_eq!(
            check_copies(&[json!({}), pruning.clone(), pruning.clone()]).await,
            ("none".into(), SAMPLE_BLOCK_COUNT)
        );
        assert_eq!(check_copies(&[json!({}), pruning, json!({})]).await, ("none".into(), 0));
    }

    #[test]
    fn sample_has_distinct_heights_and_all_of_a_small_set() {
        let mut sample = draw_sample(&[3..=5, 9..=9, u64::MAX..=u64::MAX].into_iter().collect());
        sample.sort_unstable();
        assert_eq!(sample, [3, 4, 5, 9, u64::MAX]);
    }
}
