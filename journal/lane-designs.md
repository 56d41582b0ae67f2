# Optimistic lanes, certified lanes or plain pull

## The question

Standing requests, hedging and the optimistic path are most of the dissemination code. This measures what they gain over
two simpler designs. Commit `a3be3a7` (reverted by `47848b9`) selects those with the variable `LANE_DESIGN`.

| Design | Mechanism | One-way delays to a receipt |
|---|---|---|
| Optimistic, kept | Batches are pushed under standing requests, and the leader proposes a tip once it holds it | 4 |
| `certified` | Pushed as well, but proposed once a quorum advertises the tip, with no wait for further members | 5 |
| `pull` | No pushes, relays or hedging. A member requests each batch from one holder at the first advert, and another after 2 s. Proposals are optimistic | 6 |

Both alternatives got prompt adverts, since their latency depends on them. In both, members do not time the leader's
turnaround. The just-in-time sealing was not retuned for them, so part of their gap beyond 50 and 100 ms could be recovered.

## Results

Simulator, n = 40, 100 ms round trips, 1 Gbit/s, 4,000 messages/s of 512 B, one seed. p50 / p99 in ms, and the p99 of the
worst entry replica in parentheses.

| Condition | Optimistic | Certified only | Plain pull |
|---|---|---|---|
| All honest | 239 / 260 (261) | 318 / 358 (368) | 375 / 423 (442) |
| 13 silent | 240 / 261 (270) | 326 / 357 (362) | 377 / 424 (444) |
| 1% loss | 240 / 269 (283) | 317 / 356 (359) | 381 / 514 (541) |
| 1% loss, 13 silent | 245 / 274 (289) | 323 / 494 (518) | 395 / 635 (698) |
| Withholding scenario | 243 / 284 (333) | 317 / 357 (360) | 379 / 596 (647) |

```sh
export LANE_DESIGN=certified   # or pull; unset for optimistic
stockade-testbed simulate scenarios/wan40.toml --set duration_s=10
stockade-testbed simulate scenarios/wan40.toml --set duration_s=12 --set warmup_s=4 --set network.loss_percent=1
stockade-testbed simulate scenarios/withholding.toml --set time_scale=0.3 --set warmup_s=1
```

The figures were taken before the commit was rebased over further changes to relays and the certified path. Under
`pull`, one of the withholding scenario's ten strategies did not take place, so the testbed marks that run invalid.

## The choice

Optimistic lanes are the fastest in every row: under attack they beat the other two designs' honest runs.

Certified lanes have the better ratio under withholding: 1.00 for the worst entry replica, against 1.28 for optimistic lanes
in this compressed scenario, which is above the limit of 1.2. That is why a lane that delays votes moves to the certified
path, while the other lanes stay fast. With loss and a bare quorum the ratio reverses (1.39 against 1.02), presumably because a tip then
needs every honest member's copy and advert.

Plain pull pays a round trip on every batch, and misses the ratio both under withholding (1.41) and with loss and silent
members (1.24).
