# Independent check of the promises

A model that wrote none of the product listed what the documents promise, recorded what clients sent and received while
replicas failed, and checked the record. The driver and its oracle were throwaway Python and are not in the repository.

## Method

Release builds of `1be3d23` and `0f07e0d` ran the same three seeded schedules, as real processes on loopback: 4 replicas,
4 replicas with snapshots and `retention_s = 10`, and 7 replicas. Each had about 200 new messages/s of 0 B to 2 MiB through
the JSON API, with duplicates at three replicas, abandoned requests, expiries from -100 ms to 9 s, late retries, reads,
lookups and a subscription of the Python client. Capacity was lowered to 1.5 MB/s, the lane window to 512 KiB and
`max_lifetime_ms` to 20 s. Overload added about 6 MB/s.

The faults were SIGKILL, pauses of `f` and `f + 1` members, crash loops, whole-group restarts, drain, overload, removal,
reinstatement, replacement, addition, and empty, stale, bit-flipped and truncated disks, deleted segments and deleted
indexes. The oracle detected all nine errors that were injected into a record.

## Verdicts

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

## The defect

After state sync, a lookup of a message that was saved before the snapshot and had not expired returned `unknown`.
`History::locate_message` considered the pruned range only once the expiry had passed. No message was lost or duplicated.
A lookup without `expires_at_ms` had the same result for any pruned message. Both now return `pruned`.

The simplest fix was `pruned` whenever the lifetime reaches into the deleted range. With a short retention that is every
message, and a service's rejection, which takes the same path, could then never be reported. Retention deletes only expired
messages, so a live one is called `pruned` only while the deduplication table has entries from a snapshot.

## Aborted run

On `0f07e0d`, the schedule with 4 replicas and no retention failed at its second fault of 17: the paused replica was
terminated by SIGHUP, which the driver does not send, and so never became ready. The shell that had started the driver exited
during that pause, which is the likely cause but was not confirmed. The other three replicas had every receipt. The run was
not repeated, so `f + 1` paused members, deleted indexes and bit flips under a running replica were checked on `1be3d23` only.

## Not exercised

Promise 2, loss of unsynced writes, full disks, clock offsets, key rotation in place, attached services, artifacts, TLS, and
groups above 8 members. With retention, most final retries got `pruned`, so they confirmed no index.
