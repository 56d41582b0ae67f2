# Independent check of the promises

In nine checks, newest first below, a model that wrote none of the product recorded what clients sent and received while replicas
failed, and checked the record against what the documents promise. Three of the models listed the promises and wrote their own driver and
oracle in Python, which are not in the repository. The list, with repository commands, is in `docs/threat-model.md` and `docs/testing.md`.

## Checks of `d6cdacb` and `57713f3`

Two models ran the twelve schedules below, once per commit, with up to eight groups on 32 cores. No run lost, reordered or duplicated a saved message, or expelled an honest member.

| Schedule | `57713f3` | `d6cdacb` |
|---|---|---|
| `complaint_abuse`, which exceeds `f` faults | **Failed** as before | **Failed** as before |
| `withholding_bursts` | Held | **Failed** promise 2: up to 1.25, and 1.35 at the worst entry replica. Host contention and a regression were not separated |
| The other ten | Held | Held |
| Upgrade from `cc4f143` by drain, by SIGKILL, and with the change of `lane_window_bytes` | Held. After its SIGKILL, one honest member was demoted for slow leading for 20 s; the cause is not known | Not run |
| `faults.toml`, `time_scale=0.25` | Interrupted in its last fault, without a verdict. [The earlier run](lane-path-figures.md#faults) had one violation | Not run |

## Check of `cc4f143`

A model ran the twelve schedules below, one rolling upgrade and three repository scenarios, once each. Eleven runs held, **five failed**, and none was
invalid or repeated. No run lost, reordered or duplicated a saved message, exceeded a resource cap, or expelled an honest member.
Up to six groups shared 32 cores, at first also with a release build. No control run of an older build was made.

| Schedule | Verdict |
|---|---|
| `complaint_intact` | **Failed** promise 2 for the first time: the worst entry replica's p99 was 420 against 261 ms (1.61; 1.17 on `37c8ab6`). The group's ratio was 1.07. All 17 messages above 320 ms from 30 s after the heal were sent to that replica within 0.15 s, 38 s after the heal. The view did not change, and two concurrent groups had no delay then. The cause is unknown |
| `overload`, driver | **Failed** recovery for the first time: p99 70.0 against 57.1 ms (1.23; at most 1.08 before). All 26 messages above 68.5 ms were sent in the first 2 s of the 10 s window, while the generator lagged by up to 23 ms. CPU contention is likely but unconfirmed. Its other verdicts held: 12,532 messages saved, 3,673 busy replies |
| `withholding_bursts` | **Failed** promise 2 again in the checker's window of 2 to 6 s: p99 312 against 260 ms (1.201; worst entry 1.23). All 15 messages above 310 ms were sent within 0.04 s of the attack's start. The testbed's pooled ratios passed: 1.06, worst entry 1.13 |
| `burst.toml` | **Failed** its p99 limit again: 387 against 380 ms, with 788 busy replies. All 223,863 messages were saved. The p99 before the burst was already 322 ms (268 ms on `37c8ab6`), and the CPUs were 48% busy (12%) |
| `complaint_abuse` | **Failed** as before: it exceeds `f` faults, and the group stalled after 5,856 messages |
| `crashes`, `disks`, `zero_payloads` | Held: 44,179 messages saved, 61,353 receipts verified, peak RSS 85 MiB |
| `partitions`, `floods_that_end`, `flood_removal`, `censoring_leader`, `complaint_empty` | Held. `partitions` again demoted one honest member. The CPU ratio in `floods_that_end` was 1.84 |
| Upgrade of 4 replicas from `cd969e3` under load, by SIGKILL | Held under old and new leaders: 22,054 messages saved; no complaint, sanction or rejected frame |
| `faults.toml`, `time_scale=0.25` | Held: 21 faults, 723,104 messages saved, peak RSS 111 MiB. The worst recovery ratio was 1.198, after the 3 s clock offset. Recovery from `rolling_restart` and `replace_member` was not asserted, because the next fault started too early |
| `overload.toml` | Held: 840,147 messages saved, 66,967 busy replies, peak RSS 69 MiB |

Not exercised: upgrade by drain, rollback, mixed builds under attack, filler, heavy lanes beside hidden adverts, and groups above 13.

## Check of `37c8ab6`

A model ran the twelve schedules below once, unchanged, plus two rolling upgrades and `burst.toml`. Twelve runs held, **three failed**, and none was
invalid or repeated. No run lost, reordered or duplicated a saved message, exceeded a resource cap, or expelled an honest member.

| Schedule | Verdict |
|---|---|
| `withholding_bursts` | **Failed** promise 2 in the checker's window of 2 to 6 s: p99 361 against 260 ms (1.39; worst entry 1.46). All 28 messages above 310 ms were sent within 0.2 s of the attack's start. The testbed's pooled ratios passed: 1.04, worst entry 1.19. That window had 1.02 on `2869db4`, and 1.40 (invalid run) and 1.00 on `c73e76e` |
| `burst.toml` | **Failed** its p99 limit: 387 against 380 ms, with 574 busy replies. All 223,863 messages were saved. One control run of `2869db4` directly afterwards passed: 373 ms, 275 busy replies |
| `complaint_abuse` | **Failed** as before: it exceeds `f` faults, and the group stalled after 5,884 messages |
| `crashes`, `disks`, `zero_payloads`, `overload` | Held: 56,619 messages saved, 78,436 receipts verified, peak RSS 82 MiB |
| `partitions`, `floods_that_end`, `flood_removal`, `censoring_leader`, `complaint_intact`, `complaint_empty` | Held. `partitions` again demoted one honest member. In `floods_that_end` the asserted CPU ratio was 1.84; the worst entry replica's, which is not asserted, was 2.21 |
| Upgrade of 4 replicas from `2869db4` under load, by drain and by SIGKILL | Held under old and new leaders: 21,097 and 21,955 messages saved; no complaint, sanction or rejected frame |

Not exercised: rollback, filler, groups above 13, and the changelog's claims of lower p99 and about lane backlogs, false omissions and repeated requests.

## Checks of `2869db4` and `c73e76e`

One model wrote a new driver and ran it on `c73e76e`. Another reviewed it, ran each schedule once on `2869db4`, and read the commits
between. No schedule lost, reordered or duplicated a message, or expelled an honest member. On `2869db4`, nine of twelve schedules
passed, two had invalid timing, and **one stalled beyond `f` faults**. Outside the schedules, **a rolling upgrade to `2869db4` got an
honest member disconnected**.

### Method

Both checks used release builds as real processes, with data on tmpfs. On `2869db4`, four schedules ran at a time on 32 cores, beside three
unrelated groups of 13. That binary was built five minutes before the commit was made.

- **Driver schedules** sent 220 new messages/s of 0 B to 2 MiB + 1 B through the JSON API on loopback, with duplicates, retries, short
  expiries, lookups and reads. The oracle verifies receipts with its own code and compares every replica's final log. It detected the lost,
  the reordered and the duplicated message that it injects into each record.
- **Testbed schedules** had 7 replicas, 300 messages/s, 100 ms round trips and 300 Mbit/s, with 1% loss except under floods.
  The testbed and `stockade-checker` gave the verdicts.

### Results

"Saved" counts messages. The p99 is that of the recovery window after the last fault, and its reference.

| Schedule | Faults | Saved, `c73e76e` | Saved, `2869db4` | p99 in ms, `2869db4` | Verdict, `2869db4` |
|---|---|---|---|---|---|
| `crashes`, driver, 7 replicas | 8 kills and 3 pauses, of one to all members | 16,744 | 16,775 | 62, 59 | Held |
| `disks`, driver, 7 | 2 stale and 2 empty disks | 11,835 | 11,769 | 59, 59 | Held |
| `zero_payloads`, driver, 4 | 11 kills; torn, erased, truncated and bit-flipped logs; deleted indexes | 15,739; 15,596 | 15,678 | 58, 57 | Held |
| `overload`, driver, 4 | Three times the capacity; restarts of the leader and of all | 12,659 | 12,554 | 62, 58 | Held; 3,549 busy replies |
| `partitions` | 4 partitions: one-way, intermittent, without a quorum; a kill | 23,404 | 23,404 | 274, 262 | Held; one honest member demoted, as on `c73e76e` |
| `floods_that_end` | `f` flood adverts and requests; a partition | 18,364; 18,364 | 18,364 | 283, 258 | Held; CPU ratio 1.94 |
| `withholding_bursts` | `f` withhold and advertise partially; an empty disk, a partition | 18,151; 18,151 | 18,151 | 270, 258 | Held |
| `censoring_leader` | `f` censor; a pause, a partition | 20,468 | 20,468 | 266, 264 | Timing **invalid**; the rest held |
| `flood_removal` | `f` flood adverts; all honest members killed during the removal; a partition | 20,089 | 20,089 | 260, 260 | Timing **invalid**; the rest held |
| `complaint_abuse` | `f` lie about a member that is paused, loses its disk and is cut off | 5,883 | 5,879 | Infinite, 259 | **Failed**; 1, 3, 4, 5 held |
| `complaint_intact` | The same with an intact disk | 22,077 | 22,077 | 276, 262 | Held |
| `complaint_empty` | The same with an empty disk and `f - 1` liars | 22,077 | 22,077 | 264, 264 | Held |

The driver's kill counts include the final shutdown. On `2869db4` the oracle verified 78,214 receipts, and the peak RSS was 87 MiB.

### Failures and invalid runs

- **A rolling upgrade disconnects an honest member.** `2869db4` adds a byte to `Position` and leaves `FORMAT_VERSION` at 1, so old and new
  builds complete the handshake and then blame each other for `malformed_frame`. In one trial, a group of four ran a slightly earlier
  build and one member restarted with `2869db4`. Ten seconds later it was `disconnected` with a blamable sanction. Both builds report 0.1.0, and the
  operations guide lets releases with equal format versions share a group. No release is tagged, so this affects development builds. The version stays 1 for the first release, and a test now fails if the size of a status changes without it.
- **A restarted replica denied earlier receipts, on `c73e76e`.** In 2 of 5 driver runs (`crashes` and the second `zero_payloads`), it answered
  `unknown` and an empty page about 0.25 s after its start, because it was ready while up to 64 blocks behind. `34b770c` makes it reach the group's height
  first. On `2869db4` this did not recur in 4 runs with 22,496 queries. At the earlier rate, four runs would pass by chance 13% of the time;
  a simulator test also covers the rule. See the remaining case below.
- **`complaint_abuse` stalled on both builds,** from the loss of the disk to the end of the run. The two liars overstate their height and are therefore sent no
  votes, and the emptied member may not sign until a quorum orders its rejoin. That leaves four voters for a quorum of five. The
  threat model counts recovering members toward `f`, and the membership guide requires a quorum without the emptied member, so the schedule is wrong. The second model
  approved `complaint_intact` and `complaint_empty` as its joint replacement: each changes one setting, leaves at most `f` members
  faulty after the heal, and keeps the seed, load, timing and limits. The stall lasts as long as the liars continue.
- **CPU under the request flood is at its limit of 2.** At 7 replicas and 300 messages/s it was 2.05 times the baseline on `c73e76e`, **a failure**,
  and 1.86 in a repeat, which does not replace that result. `2869db4` gave 1.94, within the same spread.
- **`withholding_bursts` was invalid once on `c73e76e`,** with a p99 ratio of 1.29 at a CPU pressure of 25.26% (limit 25%). Its repeat gave 1.02, and
  `2869db4` gave 1.03.
- **`censoring_leader` and `flood_removal` were invalid on `2869db4`.** CPU steal was 11.2% and 11.9% (limit 5%), and the emulator's p99 lateness 2.27 and
  2.14 ms (limit 2 ms). Their p99 ratios were 1.02 and 1.00. They were not repeated. Both passed on `c73e76e`.

### Review of the diffs

No halt or panic was found in `4d1463d`, `34b770c` or `2869db4`, and no blamable complaint against an honest member among equal builds. The
following comes from reading alone.

- **A restarted replica can still deny an earlier receipt.** It becomes eligible after hearing `q - 1` peers, and its target is their `f + 1`-th highest
  height. At four members that is the lower of two, so one lagging or lying peer lowers it, unless the replica has fetched a higher certificate. Clients that believe absence only from `f + 1`
  members need another such answer, which that peer can give.
- **`34b770c` also weakens an unrelated test without saying so.** In `lanes_that_depend_on_backup_pushes_take_the_certified_path_before_the_budget_is_spent`,
  the limit rose from 280 to 290 ms, the scenario changed, only the third second is asserted instead of all from the third on, and
  `saved_share == 1.0` is no longer asserted. The replacement is not as strict, and was not approved. It had been made because the first version also passed without the change
  that it tests. The test now has the first version unchanged, and the second at 280 ms with `saved_share`.
- **One request can keep the leader's adverts prompt for 30 s.** Since `2869db4`, a request with any digest for a sequence that nobody holds counts as scarce
  and needs no token. Exhausting the request budget already had that effect, which costs packets only.
- **The closing-block test's replacement in `f3ebc15` was approved.** The tip of the removed member is the test's precondition. All four seeds, the
  old one included, must pass the view assertion and recovery, and at least one must have the tip, so one seed passes the whole old test. It would miss a leader that
  omits an available tip only sometimes. That arrival times explain the absent tip with seed 0 was not confirmed.

### Limits of the oracle

Its self-test covers only loss, order and duplicates, though its rule on denials also found a real defect. It accepts `unknown` or an empty page from a running replica that lags
(448 such answers on `2869db4`, reads at the end of the log included), and any `pending`. The accountability rule of the driver schedules sees no hostile member. In the five testbed
schedules without a baseline run, only the testbed judges promise 2, against the few seconds before the attack; on `c73e76e` that reference was 391 ms
instead of about 260 ms in `complaint_intact`, which made that pass lenient.

### Not exercised

Groups above 7 members, the absolute latency, CPU and saturation targets, real loss of unsynced writes, full disks, clock offsets, equivocation,
operator membership changes, drain, retention, services and artifacts, client TLS, subscriptions, and lookups at a restarted replica beside hostile members.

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
