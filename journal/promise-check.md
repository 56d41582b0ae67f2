# Independent check of the promises

Twice, a model that wrote none of the product listed what the documents promise, recorded what clients sent and received while
replicas failed, and checked the record. Each wrote its own throwaway driver and oracle in Python, which are not in the
repository. The list, with a repository command for each promise, is in `docs/threat-model.md` and `docs/testing.md`.

## Repeat on `8fb7d8b`

A third model had 20 minutes to repeat the check after the fetcher stopped hedging while most peers are overdue. It found no lost
or reordered message and no expelled honest member. **One schedule failed: on 8 Mbit/s links the group stopped saving**, as did
an older build.

### Method and figures

Testbed scenarios with seed 1 ran for 110 to 150 s at 150 to 200 messages/s of 0 B to 100 kB, with 5% duplicates and a capacity
of 1.5 MB/s. `stockade-checker` checked the records. Up to four groups shared three cores, so latency was not asserted. The release
binary was built before the commit was made, and has the change's `is_congested` symbol. "Older" is a build from 21:36 UTC.

| Schedule | Replicas, Mbit/s, loss | Saved | Longest gap | Checker's promises |
|---|---|---|---|---|
| A: kills, power loss, pauses of `f` and `f + 1`, restart of all, empty and stale disks, partitions, replacement, delay, overload | 4, 20, 2% | 36,213 | 11.4 s | 1, 3, 4, 5 held |
| B: `f` withhold and skip; delay, empty and stale disks, pauses, partition, restart of all honest members, overload | 7, 20, 1% | 22,811 | 26.7 s | 1, 3, 4, 5 held |
| B, as the only group | 7, 20, 1% | 34,126 | 4.0 s | 1, 3, 4, 5 held |
| B, older build, beside at most one other group | 7, 20, 1% | 35,399 | 3.7 s | 1, 3, 4, 5 held |
| B | 7, 300, 1% | 39,200 | 2.8 s | 1, 3, 4, 5 held |
| C: `f` withhold and skip; delay, empty and stale disks, flapping partition, kill | 4, 10, 3% | 22,417 | 5.4 s | 1, 3, 4, 5 held; invalid, since the first withholding strategy never acted |
| D: `f` withhold and skip, two honest members 300 ms away; empty and stale disks, partition | 7, 300, 1% | 21,999 | 0.7 s | 1, 3, 4 held; p99 1.47 s |
| D, older build | 7, 300, 1% | 21,999 | 0.4 s | 1, 3, 4 held; p99 1.64 s |
| E: pause, removal and reinstatement, `f` empty disks, split, restart of all, delay | 7, 8, 3% | 3,034 | 75 s | **Failed**: 1 violated, since two replicas served no history |
| E, older build | 7, 8, 3% | 2,074 | 82 s | 1, 3, 4, 5 held, but **failed** in the testbed |
| E | 7, 100, 3% | 24,128 | 9.5 s, with an 8 s split | 1, 3, 4, 5 held |

### The failure

In E, throughput collapsed after the first pause and both membership commands failed. The two emptied replicas did not catch up, and
the group saved no probe, in the 75 s after the load. The other five logs held all 3,034 receipts. The runs of E with another
build or link rate are controls and do not replace this result.

The likely cause is congestion collapse. The pacer's minimum uplink rate is 2 MB/s, and four times that for urgent streams, while the link
carried 1 MB/s; replicas sent up to 7 MB/s to one peer. The scenario also left `uplink_bytes_per_s` at its default and set the capacity above the
link rate. The targets assume at least 300 Mbit/s and at most 1% loss, but the README and the operations guide state no minimum rate.

B's gap of 26.7 s occurred while four groups saturated the three cores. As the only group, it matched the older build. Each
comparison is one run, and the older build was not run under the same CPU shortage.

### Review of the diff

- **No permanent stop was found.** An overdue request expires after 2 s, or about 16 s for bulk requests on a slow link. Its expiry,
  a response and a disconnect each start a scheduling pass. A blocking or background need without a request is never deferred.
- **`f` members alone cannot trigger it** while the replica has links to `2f` peers.
- **They can with honest peers' delays.** The hedge delay excludes the slowest third of the round trips, so requests to distant honest
  peers become overdue without any congestion. With `f` stalling, one such peer suffices at 4 members, two at 7 and seven at 40. While
  that lasts, early fetches wait, and a need can wait for one stalling advertiser after another, 2 s each. D was built for this and
  showed no higher p99, but no counter shows whether the state was reached.

### Not exercised

Promise 2, groups above 7 members, loss of unsynced writes, full disks, clock offsets, services and their artifacts, TLS, lookups,
subscriptions and 2 MiB messages. The earlier driver no longer exists.

## Second check

It followed the changes after `e94160f`: closing blocks with a cut, shorter leader changes, block time from the group's
clocks, split deduplication tables, vectorized hashing and new admission limits. It found no violation.

### Method

Release builds of `62e1d7e`, `8097e58` and the final commit `45a8d30` ran four schedules with one seed, as real processes behind a
loopback UDP relay with 1% loss. Each had 120 to 160 new messages/s of 0 B to 2 MiB through the JSON API, with bursts of 40, duplicates at
three replicas, abandoned requests, expiries from -100 ms to 15 s, late retries, lookups, a reader of every replica's log and a
subscription of the Python client. Capacity was lowered to 1.5 MB/s, the lane window to 512 KiB and `max_lifetime_ms` to
20 s. Overload added up to 5 MB/s.

| Schedule | Group | Faults |
|---|---|---|
| Storage | 4 replicas, mutual TLS, 10 ms round trips | Power loss of all and of a quorum, also with slow syncs and overload; a crash loop; `ENOSPC` at the leader and at all; empty, stale, bit-flipped and truncated disks; deleted indexes; `f + 1` paused; drain; key rotation in place; a full deduplication table |
| Service | 4 replicas with `stockade-word-count`, `retention_s = 10`, 20 ms | Service killed, paused or without its database; three 32 s outages that need state sync; an empty disk; key rotation; `f + 1` paused; power loss, also during epoch changes; overload |
| Epochs | 7 or 8 replicas, 50 ms | 27 epoch changes, among them with the leader killed or cut off, power loss of all, `f + 1` paused, 15% loss, and overload with a shrinking lane window; the leader removed, reinstated and replaced; a member added; changed lifetimes; a split without a quorum |
| Clocks | 4 replicas, 50 ms | The leader at +10 s, -10 s and +1 h; a follower at -2 min, and restarted at +5 min; all spread over 14 s; two at +6 s; all at +3 s and +20 s and set back; with leader changes, one-way partitions and epoch changes |

A preloaded library shifted the wall clock, returned `ENOSPC`, slowed syncs, and kept the old content of every segment write
until its `fdatasync`. For a power loss the driver killed the process and restored all, half or a tenth of those sectors.
A fault during an epoch change started a random 0.1 to 0.3 s after the last approval was sent, so it hit the change only
approximately.

The oracle verifies receipts and epoch proofs with its own code, written from `docs/protocol.md`, and recomputes ids from
payloads. It detected all 15 errors that were injected into a record. On a binary from before `e94160f` it also found the
[first check's defect](#the-defect) by itself, in 130 lookups.

### Verdicts

| Promise | Verdict | `62e1d7e`, 68 faults | `8097e58`, 68 faults | `45a8d30`, 68 faults |
|---|---|---|---|---|
| An acknowledged message is never lost or reordered, and its receipts verify | Held | 69,815 messages | 69,237 | 68,990 |
| The same across epoch changes | Held | 55 changes; 236 messages in closing blocks | 55; 264 | 55; 318 |
| The same after power loss | Held | 47 replica crashes, 32 with lost sectors | 47; 36 | 47; 30 |
| Retries and duplicates get one index | Held | 20,294 messages with several receipts | 20,141 | 20,039 |
| A retry after the expiry gets the original index | Held | 5,080 receipts | 5,035 | 5,031 |
| A message that was only refused (`busy`, `unavailable`, `invalid`, no connection) is not saved | Held | 8,793 messages; 7,822 busy replies | 8,699; 7,508 | 8,355; 7,754 |
| An `expired` message is never saved, and none is saved outside its lifetime | Held | 12,629 expired messages | 12,745 | 12,503 |
| Reads and subscriptions have no gap and no wrong message | Held | 827,903 read, 69,969 subscribed | 801,405; 69,257 | 824,635; 69,015 |
| A replica never denies a message that was saved before its start, or that its status has counted | Held; the first check's defect is fixed | 12,918 `saved` and 812 `pruned` lookups | 12,812; 848 | 12,684; 797 |
| Each block takes effect once in a service | Held | 4 databases equal the log's word counts | 4 | 4 |
| A drained replica admits nothing new | Held | 86 refusals | 122 | 94 |
| Nothing is acknowledged without a quorum, and overload alone gets a receipt or `busy` | Held | 3 pauses of `f + 1`, 3 overloads | the same | the same |
| No honest member is expelled | Held | 11,797 status samples | 11,714 | 11,624 |
| Memory stays below 256 MiB | Held | 94 MiB | 88 MiB | 77 MiB |
| No replica exits, and each saves a new message after every fault | Held | Within 11.3 s, but 30.7 s after all clocks were set back | 3.8 s; 31.7 s | 5.9 s; 28.4 s |

A testbed scenario ran on `8097e58` and `45a8d30`: 7 replicas, 300 messages/s, 1% loss, a partition, a kill of all honest members,
a pause, a sixfold overload, and two members that led first, abused complaints, sent false reports and equivocated.
`stockade-checker` found promises 1, 3, 4 and 5 held, for 25,232 and 25,932 saved messages. Both hostile members were removed, and
no honest one was sanctioned. The testbed marked both runs invalid, because one of the four strategies never acted. On `8097e58`
both members were convicted before they were due to fork their batches. On `45a8d30` the hostile leader was replaced before it
was due to sign conflicting proposals. The scenario was not changed or repeated.

### Observations that are not violations

- **`unknown` from a lagging replica.** In each pass, 13 to 19 lookups returned `unknown`, at most 1.1 s after another replica's
  receipt, mostly while a member was cut off or had just resumed. Only the Python client's page
  said so; `docs/api.md` now does.
- **`pending` for an old message.** A replica that is catching up returns it while the message's block has no certificate
  yet, once 86 s after the receipt. The oracle first counted that as a denial. That rule was removed, since the answer claims no
  absence, and `docs/api.md` now describes it.
- **Clocks that are set back.** One wrong clock did not advance block time. Two of four at +6 s did, as they
  may. After all four were at +20 s and were corrected, the group saved nothing for about 5 s, and messages with a lifetime of 8 s
  expired at once for 20 to 25 s more. The threat model now lists this limit.
- **A lost own batch.** In a trial run, truncation destroyed an unordered batch of the replica itself. It reported ready and admitted
  messages for the 10 s of `OWN_LANE_GAP_TIMEOUT`, answered them with `outcome_unknown`, and then rejoined. The group changed its
  leader twice meanwhile.
- **A stall beyond `f`.** In the testbed runs the group waited for the 6 s of the partition. A member that overstates its height
  is sent no votes, so it cannot commit. The hostile members and the partitioned honest one together exceeded `f`.

### Not exercised

Promise 2, groups above 8 members, rates above 2,000 messages/s, the Rust client and gRPC streams outside the testbed run, and
the content of artifacts. Unsynced writes were lost only in segments, not in indexes, snapshots or directories. The full disk
was an injected `ENOSPC`, so the reserve and the ballast were not involved. With retention, about 2,300 retries per pass got `pruned` instead of
a receipt.

## First check

### Method

Release builds of `1be3d23` and `0f07e0d` ran the same three seeded schedules, as real processes on loopback: 4 replicas,
4 replicas with snapshots and `retention_s = 10`, and 7 replicas. Each had about 200 new messages/s of 0 B to 2 MiB through
the JSON API, with duplicates at three replicas, abandoned requests, expiries from -100 ms to 9 s, late retries, reads,
lookups and a subscription of the Python client. Capacity was lowered to 1.5 MB/s, the lane window to 512 KiB and
`max_lifetime_ms` to 20 s. Overload added about 6 MB/s.

The faults were SIGKILL, pauses of `f` and `f + 1` members, crash loops, whole-group restarts, drain, overload, removal,
reinstatement, replacement, addition, and empty, stale, bit-flipped and truncated disks, deleted segments and deleted
indexes. The oracle detected all nine errors that were injected into a record.

### Verdicts

| Promise | Verdict | `1be3d23`, 41 faults | `0f07e0d`, 26 faults |
|---|---|---|---|
| An acknowledged message is never lost or reordered, and its receipts verify | Held | 41,792 messages | 45,954 |
| Retries and duplicates get one index | Held | 11,324 messages with several receipts | 12,412 |
| A retry after the expiry gets the original index | Held | 5,531 receipts | 5,346 |
| A message that was only refused (`busy`, `unavailable`, no connection) is not saved | Held | 7,795 messages; 7,747 busy replies | 5,894; 3,240 |
| An `expired` message is never saved | Held | 4,345 messages | 3,935 |
| Reads and subscriptions have no gap and no wrong message | Held | 150,308 read, 41,839 subscribed | 151,144; 45,984 |
| A drained replica admits nothing new | Held | 132 refusals | 31 |
| No honest member is expelled | Held | 1,092 status samples | 1,087 |
| Every replica becomes ready again | Held, but see the aborted run | 41 of 41, within 14.0 s | 25 of 26, within 12.6 s |
| A restarted replica does not deny a saved message | **Violated** | 8 lookups | 1 |

A testbed scenario ran on `0f07e0d` only: 7 replicas, 500 messages/s, 1% loss, three partitions, and two members that abused
complaints, sent false reports and equivocated. `stockade-checker` found promises 1, 3 and 4 held for 22,585 saved messages.
Both hostile members were removed, and no honest one was sanctioned.

### The defect

After state sync, a lookup of a message that was saved before the snapshot and had not expired returned `unknown`.
`History::locate_message` considered the pruned range only once the expiry had passed. No message was lost or duplicated.
A lookup without `expires_at_ms` had the same result for any pruned message. Both now return `pruned`.

The simplest fix was `pruned` whenever the lifetime reaches into the deleted range. With a short retention that is every
message, and a service's rejection, which takes the same path, could then never be reported. Retention deletes only expired
messages, so a live one is called `pruned` only while the deduplication table has entries from a snapshot.

### Aborted run

On `0f07e0d`, the schedule with 4 replicas and no retention failed at its second fault of 17: the paused replica was
terminated by SIGHUP, which the driver does not send, and so never became ready. The shell that had started the driver exited
during that pause, which is the likely cause but was not confirmed. The other three replicas had every receipt. The run was
not repeated, so `f + 1` paused members, deleted indexes and bit flips under a running replica were checked on `1be3d23` only.

### Not exercised

Promise 2, loss of unsynced writes, full disks, clock offsets, key rotation in place, attached services, artifacts, TLS, and
groups above 8 members. With retention, most final retries got `pruned`, so they confirmed no index.
