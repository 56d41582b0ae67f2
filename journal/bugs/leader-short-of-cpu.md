# Honest leaders were replaced on saturated hosts

Known from runs on one-core hosts and with 40 members. A model developer pinned replicas to shared cores, at 4,000 messages/s. These are single runs on a busy machine.

| Run | View changes | Rule |
|---|---|---|
| 22, 27 or 40 members on three or four cores, the leader at normal priority; four runs | 0 | |
| 40 members, with a link emulator that was 109 ms late and dropped 205,000 packets | 3 | `SlowTurnaround` at nearly all members |
| 27 members on four cores, the leader at niceness 12 | 1 | `SlowTurnaround` |

**Cause.** The allowances follow the delays of the `f + 1`-th slowest host, so they cover a slow group and not a slow leader. In the last run, batches exceeded
an allowance of 420 ms beyond the round trip, and the successor kept p99 at 570 ms. No rule measured wrongly: that leader was slow.

**Attempt.** With the leader's own stated `processing_delay_ms` added to the margin, the same leader was replaced as `Silent`. A hostile leader could
also state 255 ms and keep that much more delay per hop. It was not kept.

**Test.** `keeps_an_honest_leader_whose_host_alone_is_short_of_cpu` is expected to fail.
