# The memory bound omitted the send queues to correct members

Found by the model developer who wrote `memory-cap.md`, from the code.

**Cause.** The sum counted unacknowledged frames only for `f` links, since those to correct members drain. A slow link holds as much.

**Fix.** The sum counts every link. A pool for all links was rejected in `memory-cap.md`.

**Cost.** No replica uses more memory, but 40 members declare 936 MiB instead of 757, which misses the target of 768, and 128 declare 1,968.
A replica whose `max_memory_bytes` is below the new sum does not start; the default of 4 GiB admits every group size. The test of the
target held a sum that was no bound. It now applies 768 MiB to the same terms as before, and 960 MiB to the whole.

**Test.** `transport_budget_covers_the_send_queues_of_all_links`.
