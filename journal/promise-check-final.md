# Independent check of `1202eca`

A model that wrote none of the product listed the promises, recorded what clients sent and received on real processes while
replicas failed, and checked the record. All verdicts are model-labelled. The Python driver is not in the repository. It extends
that of [the previous check](promise-check-coded-path.md) with partitions, services, learners, retention and recovery.

**On `1202eca`, no saved message was lost, reordered or duplicated, no group halted, and no honest member was blamed.** 31 of 33
runs held every check; [the other two](#failures-on-1202eca) are below. The check of `b1a227b` found two wrong answers, and both are fixed.

## Promises and checks

| Source | Promise | Check |
|---|---|---|
| Promise 1 | A saved message is never lost or reordered | Receipts, lookups, reads, subscriptions and all final logs agree on one id per index. Each id was sent and has one index. Every receipt of the load verifies |
| Promise 2 | Speed with hostile members | Not checked |
| Promise 3 | Fixed caps | Peak RSS of at most 256 MiB, without hostile peers |
| Promise 4 | No honest member is expelled | No proof, blamable complaint, removal or lane limit. Statistical complaints and demotions are permitted, and counted |
| Promise 5 | Overload gets `busy` | It has `retry_after_ms`. Each submission gets one answer unless its replica was stopped |
| API | The same inputs get the same index; `expired` is final; a refused message is not admitted | Repeats, double submissions and short lifetimes, compared with the log |
| API | A replica that is behind gives no negative answer | `unknown`, an empty page, a query or `is_ready` fails if it misses a receipt that preceded the request by 3 s |
| Clients | A subscription has no gap or repeat | Streams from every replica, and the Python client's subscription from index 0 through the outages |
| Services | Results and queries are those of the log | Compared with a model of the key-value store, and of a Python service whose state is a hash chain. Heights and `min_height` too |
| Services | A reported lane is limited, and its member stays | Only that member is limited, and it saves at most 18 KiB/s of the 50 that a probe offers. The limit survives kills and an empty disk |
| Retention | Only messages older than `retention_s` are pruned; a ready replica has the others | Every `pruned`, and `first_index` of every ready replica, with 2 s of slack. Something must have been pruned |
| Runbook | Membership changes keep the log; `drain` is safe | The final members are the expected ones. Two concurrent `drain`s of four members are not both safe |
| Recovery | `Lost: no message` is true; otherwise everything below `M` is kept | The report is compared with the receipts. The original group file verifies the new epochs |
| Changelog | The data of `171778e` needs no conversion | The same checks across the upgrade, with the old configuration files |
| All | Progress | Under load, every running replica is ready within 60 s (90 s with an empty disk) and new messages are saved |

Four controls show that the driver can fail. All failed as intended on `b1a227b` and with the release binaries. With the preliminary
build, the last one [ended early](#errors-of-the-driver).

| Control | Reported |
|---|---|
| All disks are rolled back | Lost receipts, conflicting logs, two indexes, a false `expired`, and each kind of stale negative answer |
| The record is edited | An invalid receipt, a duplicate, a wrong result, wrong and stale queries, and saved messages that were called expired or busy |
| 120 s of retention are expected from a group that keeps 12 s | Early pruning |
| One service's database is edited | `diverged` |

## Schedules

Groups have 4 to 7 replicas, or 13 where stated, on a real disk and loopback. They take 500 to 6,000 messages/s, with up to 30 a second of
70 kB to 2 MiB. `wan` is a UDP relay with a round trip of 60 ms and 0.5% loss, which also cuts links in either direction. The machine was shared.

| Schedules | Faults |
|---|---|
| `kills`, `crash_loop`, `pauses`, `slow_replica`, `disks`, `membership`, `catch_up_heavy` (all `wan`); `catch_up`, `peak`, `overload`, `retention` | As in the previous check |
| Six `upgrade_*` | Likewise |
| `partitions`, `wan` | The leader or `f` members cut off, no quorum, one-way cuts, a leader that reaches half, and a kill of all with stale members in the quorum |
| `random`, `random_13`, `wan` | Overlapping kills, pauses and partitions for 70 and 50 s |
| `private_certificate`, `wan` | Only a member that cannot send sees the last commits, while another stays linked to a stalled quorum |
| `empty_disk_cut_off`, `wan` | An empty disk that could complete a quorum with a stale member; a stale copy that starts cut off |
| `damaged_disk` | Overwritten payload bytes at two replicas in turn |
| `service_process` | The service is killed and paused; its database is stale, empty, or ahead of an empty disk |
| `service_without_quorum`, `wan` | A replica is cut off or paused beyond the retention; its state sync meets a partition or a kill of all |
| `lane_limit` | A member without the service admits inadmissible messages; kills, an empty disk, and that member as the leader |
| `learners` | Learners replace a dead and a live member of a pruned log, and are killed or paused meanwhile |
| `rotation` | All four keys are rotated and two members replaced, with retention |
| `drain` | Two rolling restarts, and two concurrent `drain`s |
| `recovery` (`wan`), `recovery_service` | Three recoveries each from `f + 1` disks, once with `f` of them stale; the second has a service and retention |
| `recovery_with_loss`, `upgrade_recovery` | A recovery from an old backup alone; one from two disks of `171778e` |

## Results

| | `b1a227b` | `1202eca`, a preliminary build | `1202eca`, the release binaries |
|---|---|---|---|
| Runs | 33 | 33 | 33 |
| Messages saved | 1,244,853 | 1,223,148 | 1,204,843 |
| Receipts verified | 1,300,065 | 1,277,241 | 1,257,916 |
| Stops, pauses | 586, 70 | 613, 66 | 610, 67 |
| Lookups and reads | 70,803 | 74,451 | 73,532 |
| Results and queries compared | 10,043 | 10,311 | 10,209 |
| Lost, reordered or duplicated; halts; expulsions | 0 | 0 | 0 |
| Runs with a wrong `pruned` | 7 | 0 | 0 |
| Oldest receipt that a negative answer missed | 12.5 s | 2.6 s | 2.5 s |

With the release binaries, peak RSS was 145 MiB, and there was no complaint against an honest member and no demotion. The longest wait for
readiness was 29 s, for two empty disks at once, since rejoins are limited to about one per 30 s; the next was 6.1 s. An upgrade paused the
receipts for 0.2 to 1.1 s, or 5.4 s with one replica replaced every 2 s.

### Failures on `1202eca`

Neither was run again, and no limit was changed.

| Run | Failure | Judgement |
|---|---|---|
| `private_certificate`, with both builds | **`is_ready` was true 5.1 s after a receipt that the replica lacked** | Open. It lasts until `no_progress`, which the runbook puts at 5 s, so the driver's 3 s are stricter than the manual. Lookups and reads were `unavailable` in time |
| `recovery_service` | One query was refused as `invalid` | The driver's error: the value exceeded the documented 1 MiB of an answer, and the reply said so |

Also seen: messages that were pending when `max_live_messages` was lowered below the table's content got `outcome_unknown` only after about
10 s, although the limit had been raised again after 5 s. A retry saved them. They had no receipt, so promise 5 holds.

### Found on `b1a227b`

| Wrong answer | Cause | Fix |
|---|---|---|
| **`pruned` for retained, unexpired messages,** from a replica that had restored a snapshot and was still fetching the older blocks | `pruned` did not count as a negative answer | It now needs a replica that is caught up |
| **`unknown` and empty pages for as long as a partition lasted** | Echoes from a quorum do not show that no block is final: a member that hears but cannot send can hold the only certificate | A negative answer needs a block within 2.5 s (`d280270`) |

`random_13` showed the second by 0.3 s. The first directed schedule did not reproduce it, since the replica lost its quorum when
members were restarted. With partitions alone it lasted until the heal.

### Errors of the driver

- It reported the state `failing` of a service that it had itself killed or paused. It now permits that for 15 s after such a fault.
- It created the Python client just before killing every replica, and a client that has never connected fails at once by design. The client now starts 3 s earlier.
- Its own retries were saved during the final read, so the logs of `membership` differed by three messages with the preliminary build. It now waits for them.
- In one control, a paused Python service died silently, in the second in which the shell that had started the driver ended. A paused `sleep`
  died of SIGHUP in the same situation, and 180 further pauses of the service had no exit. The service's exit status was not recorded.

## Not covered

- Hostile members, other than one without its service. So promise 2 and the bandwidth caps of promise 3 are unchecked, and promises 3 and 4 only for crashes and partitions.
- Power loss, since SIGKILL keeps unsynced writes; full disks; wrong clocks; links of limited bandwidth.
- Groups above 13, histories of GiB, and runs of more than two minutes. Each schedule ran once per build.
- TLS, `stockade fleet`, artifacts, the Rust client, `--address`, `--reinstate` and `recovery merge`.
- The driver sends its load as raw gRPC, so only 357 messages went through the Python client's failover.
