# Independent check with hostile members and power loss

A model tester that wrote none of the product recorded what clients sent and received while real replicas failed under load, and checked the record against each promise.
The Python driver is not in the repository. It extends that of [the previous check](promise-check-final.md), and verifies receipts, epochs and evidence from the protocol's description alone.

**No run lost, reordered or duplicated a saved message, gave a false negative answer, or expelled an honest member.** Large messages miss promise 5 in an overload, and
starved once on a saturated machine; see the [finds](#finds).

## Promises and checks

| Source | Promise | Check |
|---|---|---|
| Promise 1 | A saved message is never lost or reordered | Every recorded receipt verifies. Receipts, lookups, reads, subscriptions and each member's final log agree on one id per index. A message that follows another's receipt has a higher index |
| Promise 2 | Speed under attack | Only progress: after the faults of each stage, every honest member is ready and saves 10 B and 200 kB within 45 s each |
| Promise 3 | Fixed memory | Peak RSS is at most 512 MiB. In the last third of a flood of 90 s, it is at most 1.15 times that of the middle third, plus 8 MiB |
| Promise 3 | Fixed bandwidth | In no second does an honest member send a peer more than 1.25 times `peer_bytes_per_s` |
| Promise 4 | Expulsion needs evidence, and never hits an honest member | Each disconnected or removed member has an operator's change, a valid proof, or complaints of more than a third. No proof or blamable certificate names an honest member |
| Promise 5 | An overload gets `busy` | Without a fault, each submission ends as saved or `busy`. A unary `busy` has a `cause` and `retry_after_ms`. A message that was only refused is in no log |
| API | Exactly once; `expired` is final; negative answers cover every earlier receipt | Repeats at other members, short lifetimes, and lookups and reads right after each start |
| Retention | Only old messages are pruned, and archives keep all | Every `pruned`. Two archives end with the whole log, although each lost its disk or outlasted the retention |
| Upgrading | Data, backups, receipts and clients of `96fea77` keep working | Backup, `config check`, and a simultaneous or rolling restart under load. Earlier messages keep their indexes, and their receipts pass `stockade verify`. The earlier server refuses the converted directory |
| Recovery | `Lost: no message` is true | The receipts from before the recovery |

## Method

Groups had 4 to 13 members behind a UDP proxy, with 100 to 300 recorded receipts per second, and in one scenario 4,000 unrecorded messages per second besides.

- **Faults.** Kills, pauses, partitions, loss, delay and duplication; empty, copied, restored, damaged and rolled-back disks; changes of members, keys and parameters.
- **Power loss.** Each honest replica has an ext4 file system on a loop device. The driver kills the process, writes back 0, 30 or 80% of the recent pages, and shuts the file system down
  without a flush (`EXT4_IOC_SHUTDOWN`). Before half of the cuts it stalls the victims' syncs, so that they use their [reservations](signing-reservation.md). The victims are one, `f`, `f + 1`, all but one or all members, also during their start.
- **Hostile members.** The testbed's adversaries are up to `f` members, usually the first leaders, while the honest ones crash and lose power. Twins are two processes with one key and signing state.
- **A forgotten prepare.** A member prepares an equivocating leader's second version with its syncs stalled, loses power, and is then offered the first version in the same view.

## Controls

| Planted fault | Reported |
|---|---|
| 20 edits of a correct record | Each as its own violation |
| All disks are rolled back | 4,128 conflicts at an index |
| Syncs are disabled, and all members lose power | 4,768 conflicts at an index, so the method drops unsynced writes |
| `prepare_at_reserved_height` with `prepare_above_forgotten_fork`, in a scratch build that plants both | A proof against the honest member, in 5 of 12 runs of the forgotten prepare |
| `reservation_covers_commit`, `lane_without_resumption`, `start_ignores_reserved_sequence` | A stall in the first run of each; the first also discarded signing states |
| `prepare_at_reserved_height` alone, `unsynced_reservation` | **Not detected** in 3 and 2 runs. The rule against forgotten forks covers for the first |
| `rewound_lane_keeps_start_id` | No verdict, because the driver failed |

## Counts

Other work kept the machine's 32 cores at a load of 20 to over 160, so no time here is a performance figure. Exploratory runs are not counted.

| Build | Runs | Passed | Receipts | Restarts | Power losses | Of those, lost sampled pages |
|---|---|---|---|---|---|---|
| `17af7aa5` | 61 | 60 | 414,097 | 1,226 | 585 | 510 |
| `17af7aa5` with debug assertions, other seeds | 27 | 27 | 224,571 | 1,061 | 908 | 773 |
| `5040048d` | 58 | 54 | 354,719 | 1,237 | 793 | 709 |
| `f8317c5a` | 58 | 54 | 354,937 | 1,289 | 750 | 644 |

Two failures of each of the last two builds are the first find, and one of `f8317c5a` is the second. The other four are [errors of the driver](#errors-of-the-driver).
Peak RSS was 168 MiB. With `peer_bytes_per_s` at 4 MB/s, a request flood and an empty member drew 3.9 MB/s.

## Finds

1. **An overload of both lanes admits large messages that then time out.** With default parameters, no fault, and 12 MB/s of 200 kB messages beside 8 MB/s of small ones at 6 of 13 members, 140 of 169 admitted
   large messages ended as `outcome_unknown`. [A change](bugs/large-message-admission.md) helped with 7 members, but 124 to 687 messages per run still timed out with 13. In two runs on a saturated machine, 43 and 165 were still unsaved at the end,
   and 5 and 460 messages of 16 kB timed out too. None had a receipt. With 4 members at four times a capacity of 2 MB/s, 2 to 6 time out. It is a [known issue](../docs/known-issues.md#load-and-latency).
2. **Large messages starved on a saturated machine.** In one run of `f8317c5a` with 13 members and 4,000 messages/s, the group made 2 blocks a second, and needed 33 s to be ready after the faults. It then saved about 2,500 small
   messages a second, but no member saved one of 200 kB within 45 s. The single-threaded proxy was short of CPU too, and the cause was not traced. It has no test.
   A repetition of that build at a load of 40 to 50 passed, with other faults, since a seed does not fix the timing. That does not refute the find.

These break no promise:

- A member that loses power while it fetches earlier blocks can log "stored block is damaged". In the traced case the blocks were ones that it had pruned and was fetching again, and the status listed them for 0.2 s.
  In two runs with an offline verification after every power loss, no disk had a damaged block.
- An honest member in a crash loop can be demoted for `missing_votes`.

## Errors of the driver

| Run | Error | Correction |
|---|---|---|
| A member without a link to the leader | The check expected a receipt for a first offer, which a `refusing` member answers with `busy` | It retries once after the cause `late`, and the retry must be saved |
| Random faults at 4,000 messages/s | They drew a `max_live_messages` of 100,000. The group kept saving, but members with `deduplication_full` counted as stalled | Such a voter counts as recovered if it is caught up, and must still save both sizes |
| Random faults with an added member | That member had no loop device, and the driver failed | It is only killed |
| A forgotten prepare | The attack of at most 100 ms met no proposal | None; the run has no verdict |

## After the last fixes

The set of 58 runs was repeated on release builds of `87e4504a` and of `d8cbb12c`, the last change of the code. Each time 57 passed, including the upgrades from `96fea77` under load.
`large_overload` failed both times, with 9 and 1 large messages that timed out instead of getting `busy`. At `87e4504a`, simulator seeds 0 to 19,999 passed except 4903, which is a known issue.

## Not covered

- The 20% bound, groups above 13 members, attacks above 90 s, and more than one machine.
- Results, queries and followers, which have a check of their own; TLS, artifacts, wrong clocks, and recoveries that lose messages.
- Writes that tear within a page, a device that reorders or ignores flushes, and a power loss during `backup` or `recovery` commands. The attached service's files never lost power.
- The bytes that an honest member reads from a hostile one, and signatures that never become evidence, since the links are encrypted.
- Attacks that the testbed's adversaries lack. A strategy that needs a hostile leader did nothing in the stages in which an honest member led.
