# Earlier figures

The first three sections predate the judgement of the leader by outcome. They are of `1202eca` or `b1a227b` ("current"), unless a commit is named. "Lane path" is `171778e`, and `010937e` the first working version.
The conditions are those of [the manual](../docs/performance.md).

## Cost of the correctness fixes

The two builds ran alternately on one idle 32-core machine. A cell lists its three runs.

```sh
stockade-testbed run scenarios/wan40.toml --runs baseline
stockade-testbed run scenarios/advert_flood.toml --runs baseline,attack
stockade-testbed run scenarios/filler.toml --runs attack   # and fleet_local.toml
stockade-testbed run scenarios/upgrade.toml --previous-binary PATH
```

|Measure|`66b9789`|With the fixes|Commit|
|---|---|---|---|
|`wan40`: p99, ms|285, 283, 274|**293, 295, 295** (target 290)|`eb60155`|
|`wan40`: cores per replica|0.170, 0.169, 0.154|0.174, **0.181**, 0.175 (target 0.18)|`eb60155`|
|`wan40`: peak RSS, MiB|59, 63, 68|77, 77, 76|`eb60155`|
|`advert_flood`: all-honest p99, ms; the first is an unexplained outlier|522, 279, 281|**295, 293, 299** (target 290)|`a9cfbda`|
|`advert_flood`: all-honest cores per replica|0.173, 0.163, 0.167|**0.184**, 0.180, **0.183** (target 0.18)|`a9cfbda`|
|`advert_flood`: p99 ratio of the group|0.62, 1.15, 1.14|1.14, 1.20, **1.29**|`a9cfbda`|
|`advert_flood`: p99 ratio of the worst entry replica|0.79, 1.17, 1.17|1.20, **1.27, 1.61**|`a9cfbda`|
|`filler`: p99, ms|**1,106, 655, 754**|**778, 1,106, 473**|`a9cfbda`|
|`filler`: honest messages that got `busy`|**47**, 0, 0|**18, 18, 2**|`a9cfbda`|
|`fleet_local`: p99 ratio of the first group while its silent members return|**5.89, 1.51, 1.47**|**1.86, 1.74†, 2.04†**|`0b01e7a`|
|`upgrade`: longest gap between receipts, with 13 restarts in 15 s||7.0, 7.1 and 6.9 s|`0b01e7a`|

† Exceeded the validity limit for CPU pressure, by at most 1.1 points.

A block takes up to five syncs instead of three. A negative answer or a query waits for one commit: at `5966a31`, the median time of an empty page
on loopback rose from 0.5 to 4.8 ms. The first second of a flood of history requests has a p99 of about 500 ms instead of 330.

## Reference conditions

40 replicas on one 32-core machine, emulated 100 ms round trips, 60 s, at `b1a227b`. Only valid runs count; the lane path had two, and one with loss.

```sh
stockade-testbed run scenarios/wan40.toml --runs baseline   # and wan40_loss.toml
```

|Measure|Current|Lane path|`010937e`|Best peer|Roofline|Target|
|---|---|---|---|---|---|---|
|p99, ms|274 (**291**)|283, 297|257|389|200|290|
|With 1% loss|291 (**317**)|274|291||200|300|
|Cores per replica|0.162 (0.173)|**0.182, 0.187**|0.291|0.27|0.08|0.18|
|Peak RSS, MiB|60 to 71|53 to 57||115||256|
|Declared memory cap, MiB|**1,625** with the send queues of all links, a state sync, and 588 for 12,288 API connections|**1,542**||||768|
|Receipt gap after the leader is killed, ms|420 (420)||||150|500|
|Recovery after a partition, s|5 (10)|||||10|

The latency roofline is four one-way delays: batch, proposal and two votes. The rest is the wait for a block, up to 40 ms,
syncs and wake-ups. The CPU roofline is an estimate. The [peers](peers.md) (Mysticeti, Starfish, Autobahn) and
[`010937e`](lane-path-figures.md) were measured earlier; the peers' figures end at the commit, with no reply.

## Under attack

A ratio is the p99 with `f` hostile members over the all-honest p99, onset included; the limit is 1.20. Each cell gives the group, then
its worst entry replica. The 13 members shared one 8-core machine, at `1202eca`. The 40 members ran once, as above.

```sh
stockade-testbed run scenarios/NAME.toml --set replicas=13 --runs baseline,attack
```

|Scenario|13 members|40 members|
|---|---|---|
|`f` silent, 1% loss|1.00, 1.01|0.93, 0.95|
|`hostile_slices`, 1% loss|1.01, 1.02|0.99, 1.00|
|`partial_adverts`, 1% loss|1.01, 1.02|1.01, 1.02|
|`withholding` stage 0|1.01, 1.02|1.01, 1.03|
|`late_votes`, 1% loss|1.01, 1.02†||
|`advert_flood`|1.05, 1.05|**1.27, 1.34**|
|`advert_flood`, 1% loss|1.08, 1.10† (**1.51**)||
|`filler`|1.16, 1.16†|**1.42, 1.52**|
|`filler_beside_busy_lane`|**1.75, 1.86**†||
|`hostile_lanes` stage 1|**1.22, 1.23**†|**2.15, 3.35**|
|`withholding` stage 2|**1.25, 1.26**†||
|`equivocation`|1.13, **1.30**||
|`selective_leader` stage 4|1.15, **1.44**||
|`slow_leader` stage 4|**1.37, 1.48**†||
|`slow_leader` stage 5|1.18, **1.30**†||
|`withholding_repairs`, one run with over `f` faulty relays|**4.4, 5.3**†||

† Includes runs that exceeded a validity limit, usually 2 ms of emulator lateness. The 40-member ratios rest on a baseline of 291 ms; against 274 ms they are 6% higher.

On uneven geography, a certificate without `f` votes needs the farthest honest replica. The limit stays 1.20. The second figure compares with the control, in which those members
are silent, and is bold if the attack adds more than 10% to that:

|Scenario|Ratio|Of the control|
|---|---|---|
|Eight regions; all honest, **423 ms** (limit 300)|**1.32**|1.00|
|`holdout_continental`|**1.46**†|**1.26**|
|`flooders_in_turn`|**1.75**|**1.38**|
|`nonvoting_neighbors`|**5.7**|**1.21**|

- **Filler and hostile bursts** are valid messages, so every member carries them until the leader shrinks its blocks. At 40 members, **the onset of filler
  refused 1,279 and 3,224 honest messages** in two runs on a noisy machine; the cause is not traced.
- **A hostile leader** keeps its role while it stays within the monitors' allowances. With colluders it does
  [far worse in simulation](../docs/threat-model.md#what-a-hostile-leader-can-do) than in these scenarios.

## Reference conditions at `faf733a9`

40 replicas on one 32-core machine, emulated 100 ms round trips, 62 s. The two builds ran alternately. All six runs were valid and saved every message.

```sh
stockade-testbed run scenarios/wan40.toml --runs baseline
```

|Measure|`faf733a9`|`96fea77`|Best peer|Roofline|Target|
|---|---|---|---|---|---|
|p99, ms|268 (268)|291 (291)|389|200|275|
|Cores per replica|**0.150 (0.154)**|0.171 (0.171)|0.27|0.086|0.135|
|Packets per block, at 25 blocks/s|201 (201)|271 (271)||140|230|
|Sent per replica, MB/s|5.22 (5.22)|7.34 (7.35)||||
|Peak RSS, MiB|82 (83)|84 (85)|115||256|

At `4864fdec` a replica sent 2.3 bytes per byte of a body, against 3.3 at `96fea77`; the roofline is 1.6 and the target 2.8.
The latency roofline is four one-way delays: batch, proposal and two votes. The rest is the wait for a block, up to 40 ms, one sync and wake-ups; [the journal](seal-slots.md) has each stage. The CPU roofline is an estimate.
Lossy links take more packets, by calculation 270 per block at 1%. The [peers](peers.md) (Mysticeti, Starfish, Autobahn) were measured earlier; their figures end at the commit, with no reply.

After the leader is killed (`leader_crash.toml`), receipts pause for at most 400 and 410 ms with 40 members in two runs, and for 350 to 380 ms with 13 in three runs on a busy machine. The target is 450.
After a partition of 6 s (`partitions.toml`), p99 is back within 20% in 2 to 4 s with 13 members at 1,500 messages/s. With 40 members it takes 9 s if the group was split in half, in one run. If a third was cut off, clients return after 6 to 9 s, in two runs on a busy machine. The target is 10; the current rule for readiness is not measured on an idle machine. See [the journal](fetching.md#chunks-queued-at-the-first-holders-that-answered).
A [proven result](result-proofs.md) follows its receipt after 108 ms at p99.
A service whose every result is read (`results40`) adds 0.7% to the receipts' p99, and **32%** to a replica's CPU, where the target is 10%. Those are three runs of 20 s at `fcf8175`.

With four replicas on loopback, the writers' p99 is 50 ms without subscribers, and 50 ms with 200 at one replica, at 4,000 messages/s. With 2,000 at 400 messages/s it is 48 ms.
Those are three runs of 4 s of `crates/stockade-client/examples/subscriber_benchmark.sh`, which raises the limits on subscriptions and unsent bytes.

## Under attack, after the leader was judged by outcome

A ratio is the p99 with `f` hostile members over the all-honest p99, onset included, at the worst entry replica. On uneven links it refers to the control, in which those members are silent.
The limit is 1.20. A leader that is replaced may make messages late for 1.3 s.

```sh
stockade-testbed table --real --replicas 13 --loss-percent 0 --max-duration-s 65
```

These are single runs of 65 s at `a003c6b6`, up to six groups at once, on tmpfs with syncs of 1 ms. No honest leader was replaced, and every message was saved.
† exceeded the validity limit for CPU pressure by half a point, and ‡ is from a run of 30 s at `a72e7c96`. § is from single runs of 50 s at `f4f41eaf`, and ¶ from those of them that are invalid, with up to 6.6% steal time or a late emulator. Late time is per replaced leader. [The journal](real-runs-under-attack.md) has each run.

|The leader and its colluders|13 members, uniform links|13 members, uneven links|40 members, 1% loss|
|---|---|---|---|
|Throttle the lanes|0.8 s late|1.1 s late‡||
|Delay every proposal by half a second|0.7 s late‡|**1.4 s late**¶; **1.5 s** for a delay of 1 s§|1.1 s late|
|Fake their distance|1.0 s late‡|**1.7 s late,**¶ **or stays at 1.4 to 1.6**§||
|Starve `f` members, and vote|Stays, at 1.13†|0.6 s late||
|Starve `f` members, and do not vote|1.2 s late†|0.7 s late|**1.8 s late**|
|Delay everything by 35 ms|Stays, at 1.14¶|||
|Throttle `f` lanes in turn|0.5 s late¶||1.2 s late|
|Throttle the `f` busiest lanes|**Stays; 2.8,** from 1.1 s of late messages¶|||
|Delay those lanes by 90 ms|**Stays; 1.34,** from 1.0 s of late messages¶|||
|Lead in turn, each with blocks that are 80 ms late|0.7 s late§|0.6 s late‡||
|Lead beside filler|1.1 s late§; 1.25 s if it throttles¶|**1.3 to 1.7 s late**‡||

The other attacks ran once for 26 to 62 s with 40 members on disk, against one baseline of 268 ms. `filler` had three stages of 12 s, and `complaint_abuse` none of its faults. Their limit is 1.15, and no message went unsaved.

|Scenario|Group|Worst entry replica|
|---|---|---|
|`filler`|1.15|**1.16**|
|`growing_filler`|1.02|1.03|
|`advert_flood`|1.05|1.10|
|`withholding` stage 0|1.03|1.07|
|`complaint_abuse`|1.01|1.02|

`large_messages` under its attack has a median of 951 ms and **at most 2,348 ms** (target 1,200), and raises the others' p99 1.15 times.

With `f` members silent on uneven geography, a certificate needs the farthest honest replica, so the control itself can exceed 1.20.

## High load

13 replicas and the load generator on 32 cores, with no delay, data on tmpfs and raised caps. These are three runs of 15 s per rate at `faf733a9`, all valid, on a CPU without AVX-512. The second command searches for the peak.

```sh
stockade-testbed run scenarios/saturation13.toml --set duration_s=15 --set load.rate_per_s=400000
stockade-testbed peak scenarios/saturation13.toml
```

|Offered/s|Saved/s|p50, ms|p99, ms|Unsaved in each run|Cores per replica|Peak RSS, MiB|
|---|---|---|---|---|---|---|
|360,000|359,970 (**270,855**)|99 (199)|159 (**over 1% unsaved**)|**1,122,064**; 0; 0|1.51 (1.86)|349 (350)|
|400,000, the target|**396,159 (355,106)**|110 (150)|221 (**over 1% unsaved**)|**519,566; 15,500;** 0|1.63 (1.71)|349 (439)|

Every message was saved in two of three runs at 360,000/s, and in **one of three at 400,000/s.** The worst runs of both rates were consecutive, in the repetition in which the virtual CPUs waited longest for the host: 14 s in total, against 2 and 4 s. The cause is not traced.

In a single run of 11 s under a profiler, shortly before `7dde476b`, a group that was offered 800,000/s saved 360,000/s or more in every 5 s.
The busiest event loop was then 88% busy and the machine 81%; [the journal](parallel-bodies.md) has the profile. The [best peer's](peers.md) peak was 261,000, measured earlier.
With default caps, seven replicas that are offered twice their capacity use at most 131 MiB each, in one run of 15 s on a busy machine.

The following runs are of `b1a227b`. Those with † exceeded a validity limit.

|Scenario, one run|Result|
|---|---|
|`overload`: three times a capacity of 10,000/s†|9,940 saved/s, the rest refused; 75 MiB|
|`burst`: ten times the load for 4 s, on 8 shared cores†|Every message saved; p99 **1,286 ms** (limit 380), and **391 ms** on 32 shared cores with the correctness fixes|
|`clocks`: three of four clocks 45 s ahead†|Saving paused for 34 s, and p99 was then **1.47** times normal; the run predates the [continuation of a lead](../docs/threat-model.md#block-time)|

At `5150b7b`, 30 minutes of `mixed_attack` passed all checks, including flat memory, with a p99 of 266 ms and at most 145 MiB. That was one attack run with 13 members on tmpfs.
One run of `faults` beside it lost no receipt, and **missed the recovery bound twice**, each time at one entry replica: just above 1.20 after a power loss, and 1.24 after a bit flip.

## Interfaces

Four replicas on loopback with default parameters. Each figure is one run on a loaded machine, so the rates are lower bounds.

```sh
stockade load --group group.toml --rate 30000 --duration-s 3
cargo run --release -p stockade-client --example api_benchmark -- group.toml [--submissions]
python python/stockade-client/benchmark.py group.toml [--submissions]
```

JSON and unary gRPC calls go to one replica, which gets `provisioned_bytes_per_s`, and half as much again for large messages. The libraries spread their load, which raises that limit.
Python submits all messages in one call.

|Submissions|JSON|Unary gRPC|Rust, verified|Python, verified|`stockade submit`|
|---|---|---|---|---|---|
|1 B to 40 kB, p50; the limit is one block interval|40 ms|40 ms|40 ms|40 ms|20 to 33 ms after a pause|
|300 kB, p50|41 ms|42 ms|41 ms|43 ms||
|2 MiB, p50; the rate allows 311 ms|306 ms|288 ms|318 ms|300 ms|259 ms after a pause|
|1 B from 400 callers, who allow 10,000/s|8,800/s|8,820/s|9,800/s|39,400/s||
|3 kB from 400 callers|1,490/s|1,470/s|4,960/s|5,580/s||
|40 kB from 40 callers|221/s|173/s|460/s|468/s||
|300 kB from 8 callers|23/s|23/s|62/s|66/s||
|2 MiB from 4 callers|3/s|3/s|3/s|3/s||

|Reads, shortly before `b1a227b`|JSON|Rust, verified|Python, verified|
|---|---|---|---|
|Read 1 message, p50|0.2 ms|0.9 ms|1.1 ms|
|Read 1,000 messages, p50|2.2 ms|3.8 ms|10.8 ms|
|Replay||261,000/s|114,000/s|
