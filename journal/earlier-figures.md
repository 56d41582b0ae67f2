# Figures before the leader was judged by outcome

They are of `1202eca` or `b1a227b` ("current"), unless a commit is named. "Lane path" is `171778e`, and `010937e` the first working version.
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
