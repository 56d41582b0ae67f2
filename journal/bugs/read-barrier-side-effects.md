# The read barrier had side effects

Model testers of the core, the clients and the operator's tools found these in the fix for stale negative answers.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `drain` never succeeded beside readers | Empty batches counted as unordered bytes | Those that end the lane do not count | `read_barriers_do_not_prolong_a_drain` |
| Readers used up a full disk's reserve | Each barrier caused a block | While their own space or that of `f + 1` members is low, members seal together once a second | `read_barriers_cause_few_blocks_while_space_is_low` |
| 300 queries/s made submissions `busy` | A query held 256 KiB during its barrier | It is charged afterwards, within half of the client's limit | `waiting_queries_leave_room_for_submissions` |
| A query of a changing key never ended | A barrier could exceed the clients' margin of 64 blocks | The margin follows the blocks of the last round | `query_finds_a_common_height_if_many_blocks_pass_during_a_call` |
| Subscribers exited in an outage, or were 56 s late after it | A silent replica looked like a slow link | A replica without blocks ends the stream | `replica_without_blocks_ends_idle_subscriptions_and_denies_no_epoch` |
| Python's `read_messages` followed a growing log | A message arrives during each barrier | It stops at an end that a quorum proves | `test_read_does_not_follow_growing_log` |
| `invalid` under an old `max_lifetime_ms` or service state | The verdict preceded the barrier | The message is judged again | `rejected_message_is_judged_again_after_its_barrier` |
| `pending` for a pruned message | A retry counted before its admission | Only an admitted message overrides `pruned` | `pruned_history_never_yields_expired_for_a_lifetime_that_it_does_not_cover` |
| `/v1/epochs` was empty at a cut-off replica | It had no barrier | It has one if it lacks `from_epoch` | The test of idle subscriptions |
| `submit` exceeded `--timeout-s` by 2 s | Its search for later epochs had a fixed timeout | It takes at most 1/20 of the option | `timeout_of_submit_also_limits_the_search_for_later_epochs` |

**Cost.** A query of a key that changes in every block takes about four commits. A caller that reads until a page is empty can follow a
busy log without end. A service judges each rejected message twice.
