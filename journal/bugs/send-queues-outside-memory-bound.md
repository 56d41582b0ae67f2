# The memory bound omitted the send queues to correct members

Found by the model developer who wrote `memory-cap.md`, from the code.

**Cause.** The sum counted unacknowledged frames only for `f` links, since those to correct members drain. A slow link holds as much.

**Fix.** The sum counts every link. A pool for all links was rejected in `memory-cap.md`.

**Cost.** No replica uses more memory, but 40 members declare 936 MiB instead of 757, which misses the target of 768, and 128 declare 1,968.
A replica whose `max_memory_bytes` is below the new sum does not start; the default of 4 GiB admits every group size. The test of the
target held a sum that was no bound. It now applies 768 MiB to the same terms as before, and 960 MiB to the whole.

**Test.** `transport_budget_covers_the_send_queues_of_all_links`.

## A configuration of the earlier release no longer started

A model tester of disks found that with a `lane_window_bytes` of 64 MiB the sum grew by 1,741 MiB, beyond the default limit. The refused start had already converted the data directory.

**Fix.** If `max_memory_bytes` lacks the room, the links share a limit, which the transport enforces. It holds at least `f + 1` full queues, so `f` members cannot exhaust it, and each stream keeps its
reserve. The required memory thus grows by only one queue and 640 KiB per link. A directory is not converted if the group file's epoch already exceeds the limit.

**Cost.** Under a shared limit and `f` full queues, large frames to correct members take turns.

**Tests.** `links_share_a_limit_if_max_memory_bytes_has_no_room_for_all_send_queues` and `paused_readers_share_total_queue_bytes_and_leave_the_reserves`.
