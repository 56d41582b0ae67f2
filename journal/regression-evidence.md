# Do the regression tests fail on the faulty release?

Each fault of `171778e` that lost data, gave a wrong answer, expelled an honest member, halted a group or broke a cap has a test. Many
of those were written after their fix, and had never been seen to fail. Each was therefore run in one of four ways:

- **Binary:** today's process test, unchanged, against the binary of `171778e` (`STOCKADE_TEST_BINARY`).
- **Ported:** the test was copied into the source of `171778e`, without its uses of newer status fields and calls.
- **Execution:** the frames between replicas have changed, so the same attack was scripted in the simulator of `171778e`.
- **Reverted:** the fix was removed from today's source, where the test needs hooks or types that `171778e` lacks.

Every failure was read, to exclude those that come from a missing option or field.

## Lost data and wrong answers

| Fault | Test | Evidence |
|---|---|---|
| Rotating every key deletes retained messages | `replica_with_an_empty_disk_is_ready_only_with_the_retained_blocks`; `retained_blocks_survive_the_rotation_of_every_key` | Ported: a ready replica answers `pruned`. The second, reverted: a retained block is unreadable |
| A reset service restores its own diverged snapshot | `reset_service_restores_a_certified_snapshot_instead_of_its_own` | Ported: the states differ |
| Replicas prune behind an even split of the services | `even_split_of_the_services_is_reported_and_prunes_nothing` | Ported: the first index is above 0 |
| A foreign service above the log counts as current | `refuses_a_service_of_another_group_or_above_the_log` | Ported: its replica issues a receipt |
| A replica that is behind calls a message `invalid` | `state_dependent_rejections_need_a_replica_that_has_caught_up` | Reverted: 400 instead of 503 |
| Restarted replicas deny a message with a receipt | `restarted_replicas_deny_no_message_whose_receipt_only_a_stopped_one_issued` | Binary: a lookup denies it |
| A resumed replica answers from a stale status | `resumed_replica_denies_no_message_that_was_saved_during_its_pause` | Binary: a lookup denies it |
| Two concurrent drains are both safe | `at_most_one_of_two_concurrent_drains_is_safe` | Binary: both succeed |
| A change of members leaves no running quorum | `change_that_leaves_no_running_quorum_is_refused_unless_forced` | Binary: it is approved |
| Cached pages count as durable after a failed sync | `ignores_cached_pages_that_a_failed_sync_did_not_write` | Reverted: the unwritten state is returned |
| A replica runs on in a deleted directory | `stops_once_the_directory_is_deleted_moved_or_replaced`; `stops_without_a_sync_and_without_reporting_a_full_disk_once_the_directory_is_deleted` | Ported: the sync succeeds; low space is reported |
| A client with an old group file believes a false `expired` | `replaced_member_does_not_count_toward_a_refusal`, and `..._a_negative_read`; `test_ignores_claims_of_replaced_member` in Python | Ported: all three believe `expired` |
| Old empty blocks keep a subscriber from failing over | `subscription_leaves_a_replica_that_replays_old_empty_blocks` | Ported: the message is withheld for 30 s |

## Expulsions and halts

| Fault | Test | Evidence |
|---|---|---|
| A long fork and a full block store halt the group | `recovers_within_seconds_from_a_long_fork_that_one_member_holds`; `voters_bound_the_blocks_above_an_unavailable_one`; `fetches_the_prepared_chain_into_a_full_block_store` | Execution: no final block for 107 s, and none again once the store is full. The second, reverted: voters prepare beyond the bound |
| A forked bulk lane gets the honest leader blamed | `keeps_a_leader_that_gets_two_forks_of_a_main_or_bulk_lane` | Execution: the leader is throttled. The backup pushes that caused it no longer exist, so there is no fix to revert |
| Unreachable batches get every leader replaced | `orders_a_lane_whose_window_is_full_of_unreachable_batches` | Execution: 32 views. Reverted: the lane is never ordered |
| A replaced member's state convicts its successor | `keeps_the_successor_of_a_member_that_left_incomplete_bodies` | Execution: the successor is removed. Reverted: it is convicted |
| Batches of two incarnations convict their owner | `convicts_nobody_for_batches_of_different_incarnations` | Execution: three replicas convict it, with a proof that does not verify. Reverted: it is convicted |
| A lower lane window makes old entries unservable | `frame_limit_covers_the_entries_of_earlier_epochs` | Execution: the entry is served as missing. Reverted: the limit is too low |
| A stale disk signs a sequence again and is expelled | `keeps_a_member_that_signs_a_sequence_again_while_a_hostile_member_holds_the_older_batch` | Reverted to the start id 0 of `171778e`: it is disconnected |
| A replica stays in an old epoch after key rotations | `learns_newer_epochs_from_a_single_peer_that_has_pruned_its_history` | Reverted: epoch 0 instead of 3 |
| A damaged block that peers have pruned stops the service | `service_passes_a_damaged_block_that_its_peers_have_pruned` | Ported: it never catches up |
| A group with full disks does not prune | `idle_group_prunes_without_reaching_the_snapshot_interval`; `frees_space_although_segment_bytes_exceeds_the_available_space` | Ported: neither prunes |

## Caps and leaks

| Fault | Test | Evidence |
|---|---|---|
| Compactions behind a gap keep buffers in QUIC | `repeated_compactions_behind_a_gap_keep_no_buffers` | Ported: 24.8 MB against a bound of 3.1 |
| Records of unacknowledged packets grow | `records_of_unacknowledged_packets_are_bounded` | Ported: 5.9 MB against 3.1 |
| Unread HTTP/2 responses grow the replica | `unread_responses_do_not_grow_the_replica` | Binary: 406 to 618 MiB against 128 |
| Only a member's first violation is throttled | `throttles_a_member_again_after_each_later_violation` | Reverted: one throttle instead of two |
| An error prints the private key | `errors_never_quote_a_key_file` | Binary: the key's line is quoted |
| Keys of small order are accepted | `refuses_every_small_order_key_in_a_new_group_or_a_change`; `opens_an_existing_group_only_if_small_order_keys_are_within_the_fault_budget` | Reverted: both accept them |
| A plaintext API on every address | `plaintext_api_beyond_loopback_is_an_explicit_choice` | Binary: it is accepted |
| A web page can post to the API | `web_pages_can_neither_post_nor_read_through_a_rebound_name` | Reverted: 200 instead of 403 |
| The log is readable by everyone | `creates_files_that_only_the_owner_can_access` | Ported: the mode is too wide |
| A replacement member lacks the service | `replacement_member_cannot_silently_lack_the_service` | Reverted: it is initialized |
| A full standard error stops the votes | `replica_votes_and_stops_while_standard_error_is_blocked` | Binary: never ready |
| Idle connections use up the log's descriptors | `idle_connections_leave_descriptors_for_the_log` | Binary: the replica exits |

## What this found

- The HTTP/2 test **passed** on `171778e` once, on a busy machine. It ran for one second, which then held too few rounds of requests. It now runs at least ten.
- The replacement member's test fails on the old binary only because a status field is missing, which proves nothing. It needed the revert.
- The stale disk's test covered only an honest holder of the older batch, and the fault remained with a hostile one ([its entry](stale-disk-batches.md)).
