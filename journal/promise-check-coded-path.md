# Independent check of the coded data path

The gossip, consensus and replica crates were rewritten for the coded data path. A model that wrote none of the product
listed the promises, recorded what clients sent and received on real processes while replicas failed, and checked the
record. Its Python driver is not in the repository. Earlier checks are in [promise-check.md](promise-check.md).

## What was checked

| Promise | Check |
|---|---|
| A saved message is never lost, reordered or duplicated | Every receipt, every id that a replica served during the run, and every payload of every final log must agree on one id per index. No id has two indexes, and each was sent. Receipts are verified with the Python client's primitives |
| The same inputs get the same index, also after the expiry | 3% of the messages go to two replicas, 2% are repeats of saved ones, and most with an unknown outcome are retried |
| `expired` is final; `busy` and `unavailable` mean not admitted | No such message is in the log. A tenth of the messages expire within 3 s |
| A negative answer misses at most 3 s | Lookups, reads and the status go to every replica, also while it is paused or starting. `unknown`, the end of the log and `is_ready` fail if a receipt preceded the request by 3 s; `invalid` always fails |
| No honest member is blamed or expelled | No proof, complaint, sanction, rejected frame or removal. This is stricter than promise 4, which allows statistical complaints and demotion |
| Overload gets `busy` | With `retry_after_ms`; every submission is answered once unless its replica was stopped |
| Memory | Peak RSS of at most 256 MiB |
| Recovery | Under the same load, every running replica is ready within 60 s (90 s with an empty disk) and new messages are saved |

As a control, all four disks of a group were rolled back. The driver then reported lost receipts, conflicting logs and
each kind of stale answer.

## Schedules

Groups have 4 to 7 replicas on a real disk, and take 1,500 to 2,000 messages/s plus 0.5 to 6 a second of 70 kB to 2 MiB.
`wan` is a single-threaded UDP relay with a round trip of 60 ms, 0.5% loss and an MTU of 1,500. Other work kept the load
average of the 32 cores between 15 and 90, so times are upper bounds, and the driver does not check promise 2.

| Schedule | Faults |
|---|---|
| `kills`, also `wan` | SIGKILL of the leader, of `f`, of `f + 1` and of all members, three times each |
| `crash_loop`, also `wan` | 45 kills of one to all members without waiting for recovery; then restarts of a bare quorum |
| `peak` | The same four kills while 4,000 messages/s and 30 large ones are offered |
| `overload` | Kills at more than three times `capacity_bytes_per_s` |
| `pauses`, `wan` | SIGSTOP of one to all members for 0.4 to 12 s; a stale minority alone, and needed for the quorum |
| `slow_replica`, `wan` | A follower runs for 2 to 20 ms between pauses of 0.3 to 0.8 s, at `block_interval_ms = 200` |
| `disks`, `wan` | A stale copy at the leader; `f` empty disks, one killed again; a backup restored while all are down |
| `retention` | The key-value service with 12 s of retention: state sync, key rotation, kills of all, an empty disk. Every replica's state is compared with the log |
| `membership`, `wan` | Parameter changes, two additions, two removals, and a kill of all at an epoch change |
| `catch_up`, `catch_up_heavy` | A follower is down for 20 s at 2.8 MB/s, or for 12 s at 6.5 MB/s |
| `upgrade_*` | From `171778e` with its configuration files: after SIGTERM, after SIGKILL, one replica every 2 s, at peak load with a bare quorum, with the slowest parameters, and with a service and retention |

Each schedule ran once per build. `scenarios/faults.toml` ran with `storage=tmpfs`, and `stockade-checker` judged its records.

## Check of `7e3893f`

20 runs saved 1,103,819 messages through 543 stops and 25 pauses, verified 1,153,082 receipts, and made 57,330 lookups and
reads. **No receipt was lost, reordered or duplicated, all logs were identical, no answer was wrong, and no member was
disconnected or removed.** Peak RSS was 199 MiB. 19 runs held every check.

| Failure | Evidence |
|---|---|
| **Two replicas did not catch up at saturation** | `upgrade_peak`, which offers about 20 MB/s to the relay. They were not ready after 60 s, and needed 41 s more once the load had ended. One honest member was demoted for `withholding` meanwhile. The run passed on `c8041e2` and failed on `d728be3` |
| **Honest leaders are replaced on 300 Mbit/s links with large messages** | The testbed scenario [below](#the-slow-catch-up) had 12 view changes in 45 s, with the default uplink and with the true one. `171778e` had none in 32 s. The default capacity is above what `config check` allows for that uplink, but the offered load is not |

`faults.toml` at `time_scale=0.25` held promises 1, 3, 4 and 5: 21 faults, 724,554 messages, peak RSS 129 MiB. Its timing was
invalid, with a generator lag of 34 ms. Three windows exceeded the p99 ratio of 1.2, at 1.26 to 1.41, so promise 2 is not established.

The longest gap in receipts during an upgrade was 0.35 s after SIGTERM, 0.25 to 1.2 s after SIGKILL, and 6.1 s when one replica
was replaced every 2 s. `catch_up_heavy` recovered in 7.6 s, and the testbed scenario in 13 s, or 9 s with the true uplink.
A ready replica was at most 2.0 s behind, but no commit after `c8041e2` addresses the 4.8 s that were seen there.

## Check of `c8041e2`

This build forwards no slices to a lagging member, which the first check had proposed. **That alone did not fix the catch-up.**
The driver was written again after an accident had deleted it; it now also compares the logs after a recovery timeout.
20 runs saved 1,308,909 messages, and no receipt was lost, reordered or duplicated.

| Failure | Evidence |
|---|---|
| A restarted replica did not catch up under load | `catch_up_heavy`, `slow_replica`, and all three testbed runs at 300 Mbit/s. With 13 replicas there were 30 view changes and a demotion, and that size was not run again on `7e3893f`. Changes to the pacer and the fetcher followed |
| An honest member was demoted for `missing_votes` as it rejoined | `upgrade_rolling`. A new incarnation starts with an excused height of 0. Not seen after `ee4ee84` |
| A replica was ready while 4.8 s behind | `upgrade_peak`. Lookups and reads were right |

`upgrade_service` also saw a complaint of `slow_leading`, which `171778e` had filed before the upgrade.

## Check of `d728be3`

22 runs saved 1,531,286 messages through 525 stops and 25 pauses. **No receipt was lost, reordered or duplicated,** no
lookup or read gave a wrong answer, and no member was disconnected or removed. Peak RSS was 191 MiB. Five runs ended at a
recovery timeout, before the final comparison of the logs; the other 17 verified 855,151 receipts.

| Failure | Evidence |
|---|---|
| **A restarted replica did not catch up under load** | Five `wan` runs timed out. In `catch_up_heavy` the lag grew, whereas `171778e` was ready within 8 s. See below |
| **A replica was ready while 10.5 s behind** | `slow_replica`. The limit was 64 blocks whatever their interval, as in `171778e` |
| An honest leader was demoted for `slow_leading` | `upgrade_rolling`, while a replica was catching up |
| A complaint of `withholding` against an honest member | `catch_up`, by the replica that was catching up |
| A former leader could replace the tip signatures of the current leader's proposal | Found by reading, and not reproduced: a repeated header skipped the signature check |

`membership` also reported the two members that the schedule itself had removed. That was the driver's error, and it now
excludes exactly those.

The full `faults.toml` held promises 1, 3, 4 and 5: 21 faults, 2,814,233 messages, peak RSS 99 MiB. One of 20 windows missed
promise 2, at 1.36. Eight members were demoted for a time, at least seven for `missing_votes`. The same accident deleted this run's logs
and the testbed's own verdict while it ran, so these figures come from its intact records alone.

The longest gap in receipts during an upgrade was 0.3 s after SIGTERM, 0.5 to 0.8 s after SIGKILL, 1.7 s at peak load, 2.2 s
at `block_interval_ms = 1000`, and 6.0 s when one replica was replaced every 2 s, since the two wire versions do not connect.

### The slow catch-up

Loss was the first guess, and was wrong: the relay gave the same result without it. `stockade-testbed` then isolated the
condition, with 4 replicas, 60 ms, 0.5% loss, 6.5 MB/s and a follower down for 12 s. Each row is one run.

| Build | Links | Ready after the restart | View changes |
|---|---|---|---|
| `d728be3` | Unlimited; 1 Gbit/s | 4 s; 6 s | 0 on unlimited links |
| `171778e` | 300 Mbit/s | 5 s | 0 |
| `d728be3` | 300 Mbit/s | Only after the load ended; the lag grew from 244 to 491 blocks | 2 |
| The same with `uplink_bytes_per_s = 37_500_000` | 300 Mbit/s | Likewise | 0 |
| The same with `max_queue_delay_ms = 200` too | 300 Mbit/s | Likewise, but about twice as fast | 0 |
| `d728be3`, 13 replicas | 300 Mbit/s | Not within 68 s. The group's p99 rose from 0.3 s to over 2 s | 6 |

Bursts of slices, three times the body at `n = 4`, fill the downlink. The pacer then yields the history stream to them, and
the fetcher takes the late chunks for stalls. The guess that fewer slices would suffice was wrong, as `c8041e2` showed.
