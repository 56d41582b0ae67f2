# Figures of the lane path

These were the published figures of release `171778e`, before the [coded data path](coded-data-path.md) replaced its
dissemination. The commands refer to that release's scenarios and settings.

Figures name their commit. The commits after `8097e58` change behaviour under attack, loss and overload, and at a restart. Unless stated, the machine is a
virtual one with 32 AMD EPYC cores, 125 GiB and Linux 6.18, builds are release builds, and payloads are 512 B.

The first two sections compare `8097e58` with `baseline` (`010937e`), the first working version. They ran alternately, three times each,
on an otherwise idle machine. A cell is the median, with the worst run in parentheses.

## Reference conditions

40 replicas, 4,000 messages/s, Zipf-skewed entry replicas, emulated 100 ms round trips, real syncs, default configuration.
Latency runs from submission to a verified receipt.

```sh
stockade-testbed run scenarios/wan40.toml --runs baseline                                  # 62 s
stockade-testbed run scenarios/wan40.toml --runs baseline --set network.loss_percent=1 --set duration_s=20
```

| Run | Commit | Valid runs | p50, ms | p99, ms | Worst entry's p99, ms | Saved/s | Cores per replica | Peak RSS, MiB | Sent per replica, MB/s |
|---|---|---|---|---|---|---|---|---|---|
| No loss | current | 3 | 249 (259) | 274 (295) | 274 (301) | 3,991 (3,988) | 0.176 (0.194) | 52 (54) | 3.23 (3.23) |
| | `baseline` | 0 | 240 (243) | 257 (260) | 260 (264) | 3,991 (3,991) | 0.291 (0.315) | 51 (51) | 3.65 (3.66) |
| 1% loss | current | 2 | 257 (258) | 287 (293) | 303 (307) | 3,972 (3,964) | 0.199 (0.252) | 49 (49) | 5.00 (5.33) |
| | `baseline` | 0 | 250 (259) | 283 (297) | 291 (301) | 3,973 (3,969) | 0.422 (0.452) | 46 (47) | 6.85 (6.86) |

The figures include the invalid runs: the current one had 26% CPU pressure (limit 25%), and those of `baseline` had an emulator lateness
of 2.1 to 8.5 ms (limit 2 ms). The current commit uses 40% less CPU and has 17 ms more p99; its blocks are 40 ms apart instead of 25 ms. Each
commit ran behind its own emulator, and part of the CPU gain comes from the current one's receive offload.

"Current" in these two sections is `8097e58`. Three valid runs at `cc4f143`, on two machines, had p99s of 272, 276 and 289 ms at 0.169, 0.181 and **0.217** core; the last ran beside a compilation.
One at `57713f3` had 281 ms at 0.191 core, and one with loss 274 ms at **0.226**. The machine's speed drifts: one build used 0.197 and 0.256 core within half an hour.

| Measure | Roofline | Required | Goal | Result |
|---|---|---|---|---|
| p99 | 200 ms | 300 ms | 235 ms | Misses the goal: a message waits up to 40 ms for its block, and each hop for a poll tick |
| p99, 1% loss | 200 ms | 380 ms | 270 ms | Misses the goal |
| Cores per replica | 0.08 | 0.20 | 0.11 | Misses the goal. The scenario's own check, which reads 5% higher, failed in the worst run and in all runs with loss |
| Peak RSS in these runs | | 256 MiB | 96 MiB | Meets both |

The latency roofline is four one-way delays of 50 ms: batch, proposal, prepare vote and commit vote. The CPU roofline is an estimate
for 50 ms blocks, at which a replica receives 2 MB/s of payload, handles about 2,400 to 3,100 packets/s each way and verifies 1,100
signatures/s. For 25 ms blocks the estimate is 0.11. [The profile](cpu.md#the-remaining-profile) is flat: the cost is per packet and per wake-up.

### By group size

The same conditions with `--set replicas=N --set duration_s=14`, one run each at `8fb7d8b`; the row for 40 is the all-honest run of [the attacks](#under-attack).

| Members | p99, ms | Cores per replica | Sent per replica, MB/s | Packets/s per replica |
|---|---|---|---|---|
| 4 | 260 | 0.171 | 1.74 | 1,326 |
| 13 | 266 | 0.181 | 2.33 | 2,029 |
| 28 | 279 | 0.219 | 2.82 | 2,820 |
| 40 | 276 | 0.207 | 3.23 | 3,440 |
| 100 † | 5636 | 0.229 | 5.03 | 4,799 |

† Invalid: the group needs more cores than the machine has.

## High load

13 replicas and the load generator on 24 cores, with no delay, data on tmpfs and raised caps. CPU per message is cores per replica
divided by saved/s. Before each run, 28 GB were written to tmpfs and deleted, because this machine's first use of a page is slow.

```sh
taskset -c 0-23 stockade dev --replicas 13 --raise-caps --data-directory /dev/shm --duration-s 6 --json --rate RATE
```

| Offered/s | Commit | Saved/s | p99, ms | CPU per message per replica, µs | Peak RSS, MiB |
|---|---|---|---|---|---|
| 200,000 | current | 198,408 (198,375) | 78 (79) | 2.9 (3.2) | 104 (107) |
| | `baseline` | 198,857 (198,615) | 60 (166) | 3.6 (4.1) | 105 (121) |
| 400,000 | current | 371,023 (365,425) | 166 in one run; 3 to 4% unsaved in two | 3.5 (3.6) | 355 (402) |
| | `baseline` | 266,182 (204,869) | 2,484 in one run; over 1% unsaved in two | 5.0 (6.8) | 779 (962) |
| 1,200,000 | current | 458,954 (425,448) | most refused | 2.9 (3.2) | 383 (403) |
| | `baseline` | 148,430 (107,577) | most unsaved | 8.3 (10.2) | 784 (795) |

This meets the required 200,000/s and the CPU goal of 3.9 µs. The goal of 400,000/s with p99 under 1 s held in only one run of three.
At three times that load, throughput does not fall (required 90% of the peak, goal 98%). At 2.9 µs on each of 13 replicas, 24 cores allow
640,000/s before the generator's share; [the cores are the limit](saturation.md#results), not one thread.

At 250,000 offered/s, `37c8ab6` saved every message with a p99 of 73 to 75 ms in three runs. Its peak was not measured.

Single runs near `71e157f` on a busy machine, at the only rates that were tried:

| Members, storage | Offered/s | Saved/s | p99, ms |
|---|---|---|---|
| 13, tmpfs, 15 s | 400,000 | 363,000 | some refused |
| 13, disk | 300,000 | 286,135 | 365 |
| 40, tmpfs | 130,000 | 127,139 | 387 |
| 40, disk | 100,000 | 91,000 | 639 in the worst second |

## Other systems

All systems ran on this machine within one hour, most of them alternately, while compilations ran on six other cores. That load
makes the testbed mark its runs invalid, and Stockade's CPU figure is higher than on an idle machine. A cell is the median, with
the worst run in parentheses; with two runs it is the range. [The journal](peers.md) has the settings and every run.

**Reference load:** 40 replicas on 26 cores, 4,000 messages/s of 512 B, 100 ms round trips, 12 s windows. The roofline is 200 ms.

```sh
stockade-testbed run scenarios/wan40.toml --runs baseline --set duration_s=14
```

| System | Runs | Syncs before voting | p50, ms | p99, ms | Cores per replica | RSS, MiB |
|---|---|---|---|---|---|---|
| Stockade `9876ceb` | 2 | Yes | 261 to 264 | 285 to 293 | 0.243 to 0.247 | 47 to 49 |
| Mysticeti mode of Starfish `69cd889` | 3 | No | 305 (308) | 389 (392) | 0.298 (0.308) | 288 (288) |
| Mysticeti `885ae9f` | 3 | Yes | 360 (365) | 466 (471) | 0.269 (0.274) | 115 (115) |
| Autobahn `6d77e03` | 2 | No | 600 to 609 | 795 to 811 | 0.473 to 0.477 | 95 to 101 |

**High load:** 13 replicas on 24 cores, no delay, data on tmpfs, 5 or 6 s windows, with the command under [High load](#high-load).

| System | Offered/s | Runs | Committed/s | p99, ms | CPU per message per replica, µs |
|---|---|---|---|---|---|
| Stockade | 400,000 | 1 | 391,805; 0.7% refused as busy | 703 | 3.4 |
| | 300,000 | 1 | 297,122 | 107 | 3.4 |
| Mysticeti, 50 ms round timeout | 260,000 | 1 | 261,217 | 214 | 5.4 |
| | 220,000 | 2 | 219,530 to 219,996 | 200 to 201 | 5.8 to 6.0 |
| Autobahn | 240,000 | 3 | 226,323 (218,384) | 669 (1,310) | 7.6 (7.9) |
| Mysticeti mode of Starfish | 130,000 | 1 | 111,907 | 1,005 | 15.5 |

Mysticeti's peak may be higher: it was not saturated at 260,000/s, although two earlier runs at 300,000 and 380,000/s committed only
about 190,000/s.

The measurements differ in these ways:

- The other systems' latency ends at the commit, with no reply. Stockade's includes the receipt and its verification.
- Their load is uniform and comes in bursts; Stockade's is Zipf-skewed. Both Mysticetis generate it inside the replica, so their CPU
  figures include the generator but no client API.
- Their links are plain TCP, delayed by a relay or, for Starfish, inside the process. Stockade's are encrypted, with an MTU of 1500 at the reference load.
- Their RSS is the mean at the end of the window; Stockade's is the highest peak.

## Interfaces

Four replicas on loopback with default settings and 90,000 stored messages of 512 B. Each range covers two runs, at commits
`fc6908d` and `9876ceb`, beside compilations on other cores. No other system was measured.

```sh
stockade load --group group.toml --rate 30000 --duration-s 3
cargo run --release -p stockade-client --example api_benchmark -- group.toml
python python/stockade-client/benchmark.py group.toml
```

| Call | One caller, p50 | Concurrent callers (count) | Roofline |
|---|---|---|---|
| Submit, JSON | 40 ms | 8,800 to 9,000/s (400) | One block interval: 40 ms and 10,000/s |
| Submit, unary gRPC | 40 ms | 9,400 to 9,500/s (400) | The same |
| Submit, verified stream | 40 ms | 10,100/s (400) | The same |
| Submit 2 MiB, any of the three | 249 to 284 ms | | 175 ms at `peer_bytes_per_s`, plus a block interval |
| Lookup by id, JSON | 0.56 to 0.57 ms | 5,300 to 5,700/s (16) | |
| Read 1 message, JSON | 0.33 to 0.36 ms | 11,400 to 13,200/s (16) | |
| Read 1 message, verified gRPC | 0.9 to 1.2 ms | 14,200 to 14,400/s (16) | |
| Read 1,000 messages, JSON | 2.6 ms | 730,000 to 820,000 messages/s (16) | |
| Read 1,000 messages, verified gRPC | 4.7 to 4.8 ms | 2.1 to 2.5 million messages/s (16) | |
| Verified replay by a subscriber | 556,000 to 606,000 messages/s | | |

| Python client | p50 or rate | CPU per message |
|---|---|---|
| Submit 512 B / 2 MiB | 40 ms / 263 to 274 ms | 3.5 to 4.0 ms / 25 ms |
| Submit 50,000 messages | 39,400 to 41,900/s | 30 to 32 µs |
| Lookup, or read of 1 message | 1.1 to 3.1 ms | 0.9 to 2.1 ms |
| Read 1,000 messages | 91,000/s | 9 to 10 µs |
| Replay | 90,000 to 105,000/s | 12 to 14 µs |

## State sync

A replica with an empty disk fetches 300 MB (200 MB at n = 40) from real processes at 100 ms round trips, while the group saves 500
messages/s and `f` holders are hostile. Time runs from the start of the process until it has delivered that history; it votes 0.5 to 1.8 s
later. The share is of `sync_bytes_per_s`, 30 MB/s, with a required value of 60% and a goal of 90%. That setting limits each holder, so
the share can exceed 100%. The roofline is the sum of the honest holders' flow-control windows per round trip, each capped by `peer_bytes_per_s`.

```sh
stockade-testbed run scenarios/withholding_sync.toml --runs attack --set load.preload_bytes=300000000   # a similar scenario
```

| Members | Hostile holders | MB/s | Share | Roofline, MB/s |
|---|---|---|---|---|
| 7 | Stall / corrupt | 29.3 / 29.9 | 98% / 100% | 48 |
| 13 | Stall / corrupt / mixed | 35.8 / 40.2 / 48.3 | 119% / 134% / 161% | 63 |
| 40 | Mixed | 39.2 | 131% | 125, the downlink |

Each figure is one run on tmpfs beside compilations, at commits from `fc6908d` to `9876ceb`; [the journal](state-sync.md) has the
exact scenario. All meet the goal. A group of four with one hostile holder cannot: two holders supply at most 24 MB/s.

Without transport or disk, on a downlink of 100 MB/s at n = 40, the fetcher uses 98% of it with honest holders and 89% against the worst
strategy: `cargo test --release -p stockade-replica measure_bandwidth_shares -- --ignored --nocapture`.

## Start-up

One replica of four, at commit `fc6908d`, restarts after SIGKILL with a log of 10.9 GiB on disk. It holds 1.6 million messages, of which
0.5 to 0.7 million are still in the deduplication table. Start-up reads the newest segment and the blocks of those live messages, whatever
the length of the log. Cells are the median and the worst of three runs.

```sh
stockade load --group group.toml --rate 24000 --payload-bytes 7200 --duration-s 70   # with raised caps
stockade run --config replica-0/config.toml                                          # then poll /v1/status
```

| Page cache | API serving, s | Ready, s |
|---|---|---|
| Warm | 0.19 (0.25) | 0.39 (0.45) |
| Log files evicted | 0.35 (0.44) | 0.55 (0.64) |

`storage_benchmark DIRECTORY 10`, an example of `stockade-storage`, opens a log of 21 million messages in 71 to 80 ms warm and 143 to
182 ms cold (two runs on a busy machine).

## Large messages and uneven load

2 MiB messages among small ones, at 100 ms round trips with `f` members withholding. At 1 Gbit/s the roofline is about 350 ms, the
required value 1.5 s and the goal 600 ms. The real runs are single ones of 16 s near `f65c642`, invalid for CPU pressure.

```sh
stockade-testbed run scenarios/large_messages.toml --runs attack --set replicas=40 --set network.bandwidth_mbit_per_s=1000
stockade-testbed run scenarios/hot_entry.toml --runs attack --set replicas=13 --set network.loss_percent=1
```

| Members, Mbit/s, loss | Large messages: median / maximum, ms | Small messages' p99, ms |
|---|---|---|
| 13, 1,000, none | 655 / 918 | 281 |
| 13, 300, 1% | 1,116 / 1,468 | 293 |
| 40, 1,000, none | 642 / 714 | **359** |

All miss the goal, and at 40 members the small messages miss their 20%, with the machine 75% busy. With 96% of the load at one entry
replica, 300 Mbit/s and 1% loss, p99 is 277 ms at 13 members. At 40 it was 293 ms in a valid run of 30 s shortly before `cc4f143`.
A stall can still [slow such a lane](../docs/threat-model.md#limits).

## Under attack

Real processes behind the link emulator, on one machine that also runs the adversaries: 100 ms round trips, 4,000 messages/s, 62 s with the attack's
onset included, each scenario's default stage. Each pair is the p99 ratio of the group and of its worst honest entry
replica; the limit is 1.20. **At 40 members, attacks that fill the group's capacity break promise 2, and `equivocation` with loss does at one entry replica.**

```sh
stockade-testbed run scenarios/NAME.toml --runs baseline,attack --set replicas=13 --set network.loss_percent=1 --report r.json
```

| Scenario | n = 13 | n = 13, 1% loss | n = 40 | n = 40, 1% loss | Sanction |
|---|---|---|---|---|---|
| `advert_flood` | 1.03 / 1.03 | 1.01 / 1.00 | 1.02 / 1.02 | 1.10 / 1.14 | removed |
| `withholding` | 1.09 / 1.11 † | 1.00 / 0.99 | 1.03 / 1.02 | 1.08 / 1.08 | demoted |
| `complaint_abuse` | 1.02 / 1.02 | 1.00 / 0.99 | 1.04 / 1.04 ‡ | 1.10 / 1.09 | attackers demoted; victim never expelled |
| `partial_adverts` | 1.12 / 1.11 | 1.00 / 0.99 | 1.05 / 1.05 | 1.08 / 1.08 | demoted |
| `hostile_lanes` | 1.01 / 1.01 | 1.05 / 1.04 | 0.98 / 0.98 | 1.10 / 1.13 | demoted, except at n = 40 with loss |
| Its stage 5: voting, 0.7 MB/s per lane | not run | 1.02 / 0.99 | not run | 1.16 / 1.17 | |
| Its stage 6: voting, 2.5 MB/s per lane | not run | 1.10 / **1.21** | not run | **5.5** / **5.8** | |
| `slow_leader` | 1.01 / 1.01 | 1.07 / 1.09 | 0.98 / 1.04 | 1.06 / 1.07 | at most demoted |
| `equivocation` | 1.08 / 1.09 | 1.10 / 1.15 | 0.99 / 1.09 | 1.12 / **1.25** † | removed |
| `filler` | 1.04 / 1.04 ‡ | 1.09 / 1.07 | **2.1** / **2.3** ‡ | **1.6** / **1.8** | some fillers demoted |

† Invalid: at n = 13 no withholder held anything back, and at n = 40 the machine exceeded a validity limit. ‡ From `cc4f143`, against its own all-honest run.

Cells are single runs at `b53ff18` to `d6cdacb`; the groups of 13 ran up to five at a time. Each column shares one all-honest run (p99 268, 281, 281 and 274 ms).
The machine's speed drifts, and moves a ratio by about 0.1. [The journal](skipped-members.md#all-other-runs) says which commit each cell is from, and lists the other runs.

- **`filler` and stage 6 of `hostile_lanes` at n = 40** fill the capacity, so 40 replicas write 1.3 GB/s to one disk. Their p99 is 300 to 450 ms in most seconds at first; onsets and later episodes decide the ratio, and vary widely between runs.
  [On tmpfs](skipped-members.md#filler-without-the-disk), `filler` at `cc4f143` had no such episodes and a ratio of about **1.5**. Those of stage 6, from 31 s on, were not traced.
- `advert_flood` adds one disputed leader and the epoch change that removes the flooders. Its first stage is bounded by frame credit, and reached 6.7 million adverts/s over all links at `a31f172`.
- In `hostile_lanes`, each colluder's first burst can delay a block by a one-way delay.
- `equivocation` changes the leader once and the epoch twice, which decides the p99 of entry replicas with few messages.
- `complaint_abuse` lasts 120 s, and also pauses, kills and cuts off the victim while `f` members withhold votes. That is `f + 1` faults, so the group waits; the ratios leave those periods out.
- At n = 40 with loss and `cc4f143`, a very late, silent or censoring leader cost 1.09 / 1.13 at most. The [other stages](repair-overload.md#all-other-runs) have only short or invalid runs at n = 40.
  Those of `withholding` with 2 MiB messages had **1.35** to **2**, and two of `hostile_lanes` **1.3** or more.
- In short windows of withholding, [the independent check](promise-check.md) measured up to **1.25** / **1.35** in one run, and passed in another.
- `hostile_entry` at n = 13 and an earlier commit, shortened to 37 s: p99 287 ms over all messages, including those first sent to a hostile replica.
- [The threat model](../docs/threat-model.md#limits) lists what hostile leaders can still do beyond the limit.

**Thirty minutes of mixed attacks** (`mixed_attack.toml --set replicas=13` on 13 two-core machines, `a31f172`): valid, with no violation. Peak RSS per five minutes was 101, 88, 93, 97, 98 and 73 MiB.
Against the seconds before the attack, the p99 ratio was 1.05 / 1.01 and the CPU ratio 1.18. Its `withholding` strategy held back only 70 relayed batches and no fetch.

**Eight regions**, no loss, with illustrative round trips of 2 to 310 ms. The all-honest p99 is 430 ms at n = 13 (`8097e58` to `8fb7d8b`) and 442 ms at n = 40 (`37c8ab6`). The control run, with the hostile members
silent, is the floor that geography sets. Every row misses 1.20. All are within 1.10 times the control except `advert_flood` at n = 40, whose leader is replaced by a more distant one during the stage with invalid signatures (**1.52** at `57713f3`).

```sh
stockade-testbed run scenarios/NAME.toml --set replicas=13 --set "$(cat scenarios/eight_regions.override)"
```

| Scenario | n = 13 | n = 40 |
|---|---|---|
| Control | **1.30** / **1.26** | **1.29** / **1.28** |
| `advert_flood` | **1.30** / **1.26** | **1.57** / **1.58** |
| `withholding` | **1.31** / **1.28** | **1.30** / **1.29** |
| `complaint_abuse` | 1.16 / **1.23** | **1.23** / **1.23** |
| `partial_adverts` | **1.31** / **1.32** | **1.31** / **1.35** |
| `hostile_lanes` | **1.30** / **1.27** | **1.30** / **1.31** |
| `slow_leader` | **1.26** / **1.25** | **1.41** / **1.40** |
| `equivocation` | **1.27** / **1.25** | **1.27** / **1.28** |

## Faults

Single runs at n = 13 and 100 ms round trips.

| Scenario | Result |
|---|---|
| `faults.toml` on tmpfs at `45a8d30`: 28 minutes, 21 faults; invalid for 25.1% CPU pressure | No receipt lost or reordered. Gap in receipts after the leader is killed: 350 ms (goal 400). Back within 20% after at most 6 s (goal 5), also after the five-minute split |
| The same at `57713f3` with `time_scale=0.25`, beside other groups; valid | No receipt lost or reordered. Gap after the leader is killed: 350 ms. Back within 20% after at most 8 s, except for **1.36** in the seconds after two damaged disks |
| `overload.toml` at `2869db4`: three times a configured capacity of 10,000/s | 10,019 saved/s, the rest refused as busy, 70 MiB; normal 1 s after the overload |
| `burst.toml` at `57713f3`: ten times the load for 4 s, three runs beside other groups | Every message saved without a busy reply, with a p99 of 360 to 369 ms over the run (limit 380). The first second takes the certified path |
| The same with 1% loss | The same, with 362, **383** and **385** ms |
| `rolling_drain.toml` at `2869db4` | p99 ratio 1.03 during the rolling restart |

## Real machines

Virtual machines at MTU 1500, whose traffic passes through user-space tunnels on their own cores. A packet costs several times more than
on loopback, processors differ by up to a factor of 2, and the worst host had 11 to 39% steal time in the larger runs. Every figure is one run, with the commands of
[fleet runs](../docs/testing.md#many-hosts). No run lost or reordered a receipt, or disconnected or removed an honest member. [The journal](../docs/testing.md#many-hosts) has what broke.

**One group, one replica per machine**, 100 ms round trips, 4,000 messages/s: 13 two-core machines at `8097e58`, and 40 four-core machines at `2869db4`. Every message was saved.
`complaint_abuse` ran for 62 s, without its faults.

| Members | Run | p50 / p99, ms | Ratio: group / worst entry | Cores per replica | Peak RSS, MiB |
|---|---|---|---|---|---|
| 13 | All honest | 242 / 266 | | 0.16 | 46 |
| | `advert_flood` | 246 / 281 | 1.05 / 1.11 | 0.20 | 63 |
| | `withholding` | 249 / 285 | 1.07 / 1.10 | 0.19 | 49 |
| | `complaint_abuse` | 257 / 311 | 1.17 / 1.20 | 0.18 | 53 |
| 40 | All honest | 270 / 313 | | 0.25 | 49 |
| | `advert_flood` | 270 / 322 | 1.03 / 1.01 | 0.32 | 81 |
| | `withholding` | 270 / 311 | 0.99 / 0.98 | 0.33 | 46 |
| | `complaint_abuse` | 257 / 297 | 0.95 / 0.95 | 0.27 | 51 |

Thirteen members match the emulator. The all-honest run of forty is 34 ms slower, with 23% steal time on one host; against the emulator's 279 ms the ratios are 1.06 to 1.15.
From the hypervisor, the median machine used 26% of its four cores and 3% of 16 GiB during the last attack.

**On two-core machines forty members miss the ratio.** At `34b770c` the all-honest p99 was 283 ms, and the three attacks had **1.30**, **3.02** and **1.55**, all invalid for CPU pressure.
The worst host was 64 to 79% busy, tunnels included, with up to 39% steal time, and without `f` votes each step waits for it.

**Faults at 13 members** (`fleet_faults.toml`; invalid for generator lag, since the generators lose power and pause too):

| Fault | Longest gap in receipts | Back within 20% after |
|---|---|---|
| Power cut to the leader / to four members | 310 / 120 ms | 0 / 1 s |
| Power cut to all for 7 s, at five times the load | 8.6 s | 0 s |
| Four members paused / cut off | 120 / 30 ms | 5 s / not within the 13 s before the next fault |
| Split without a quorum for 10 s | 10.4 s | 7 s |
| A machine replaced by an empty one | 110 ms | 0 s |

**100 one-core machines** in four regions, with 0.1% loss and `block_interval_ms = 150`. All runs are invalid for CPU pressure and
generator lag. `fleet.toml --set groups=4` has 106 replicas and offers 16,000 messages/s:

| Round trips between regions | Phase | Saved/s | p50 / p99, ms | p99 ratio: groups of 13, 22, 31, 40 | Cores per replica | Peak RSS, MiB |
|---|---|---|---|---|---|---|
| 100 ms, `2869db4` | All honest | 16,017 | 320 / 520 | | 0.16 | 48 |
| | `f` hostile in every group | 15,917 | 434 / 819 | **1.25, 1.73, 1.33, 1.45** | 0.20 | 54 |
| | From 30 s after a region's partition healed | 15,977 | 367 / 664 | 1.04, 1.02, 0.89, **1.68** | 0.17 | 67 |
| 30 to 140 ms, `4d1463d` | All honest | 16,060 | 291 / 514 | | 0.17 | 48 |
| | `f` hostile in every group | 15,933 | 434 / 832 | 1.18, **1.65, 1.41, 1.58** | 0.20 | 51 |
| | From 30 s after the heal | 15,989 | 309 / 569 | 0.94, 0.87, 1.04, 1.14 | 0.18 | 78 |

Every message of these phases was saved, but **both runs miss promise 2's p99.** From the hypervisor, in the second run, the median machine used 79% of its core under attack, the busiest 99%,
and 12% of 4 GiB. The limit is the cost of packets: a replica takes a fifth of a core, and its traffic and disk about half.

`fleet_outages.toml` cuts the power of three hosts and then of a region, with 100 ms between regions and all members honest:

| Replicas | Saved/s | p50 / p99, ms | p99 of the median / worst group | Within 20% again | Cores per replica | Peak RSS, MiB | Median / busiest host's CPU, from the hypervisor |
|---|---|---|---|---|---|---|---|
| 106, `37c8ab6` | 15,422 | 332 / 528 | 537 / 545 | All four groups | 0.15 | 81 | 67 / 99% |
| 141, `a31f172` | 23,179 | 377 / 778 | 786 / 1,090 | Three of six; the others had **1.38** to **1.68** | 0.15 | 86 | 78 / 100% |

Hosts without power offer no load, and every other message was saved. In the second run, one host was unreachable from some others throughout.
One core therefore hosts about one replica with promise 2's recovery, and 1.4 with only the throughput. Under attack, 1.06 keep only the throughput.

**Sixty groups on 1,000 machines have not been measured.** That fleet has 1.6 replicas per core, so these figures predict that it misses promise 2 on such hosts.
