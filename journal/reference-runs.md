# Forty members on real processes

All runs used 32-vCPU AMD EPYC virtual machines, 100 ms round trips and 4,000 messages/s. The final ones are of `b1a227b` and measure 60 s.
The lane path is `edec5db`. A ratio is for the group and for the worst entry replica.

## What distorted the measurements

| Wrong result | Cause | Remedy |
|---|---|---|
| A baseline of 307 ms, and floods at 1.9 | Two groups ran at once to save time, at 35% CPU pressure | One group at a time: 272 ms and 1.17 |
| A new budget controller seemed to lower saturation to 155,000/s | Not the controller: on one machine, builds with it, without it and without the pace all saved 200,000/s, and `9bb82fc`, which ran first, saved 156,000/s | Comparisons on one machine only. Touching the memory beforehand did not end the slow runs, so their cause is unknown |
| p99 from 274 to 365 ms for one build | Steal time of up to 64% | Such runs are invalid, and marked with * below |

## Alternating with the lane path

| Measure | Coded path | Lane path |
|---|---|---|
| p99, ms | 274, 365*, 319*; on a second machine 291, 274 | 283, 393*, 297 |
| p99 with 1% loss, ms | 272, 317, 291 | 274, 311*, 315* |
| Cores | 0.160, 0.179*, 0.179*; 0.173, 0.162 | 0.182, 0.209*, 0.187 |
| Cores with 1% loss | 0.157, 0.175, 0.170 | 0.195, 0.218*, 0.220* |
| Thousands saved of 200,000/s, 13 members | 109*, 189, 200*; 174 | 162*, 200, 200 |

At saturation the coded path takes 5.3 to 5.8 µs per message and replica, and the lane path 3.2 to 3.5. With 240,000/s offered it saved 209,000/s.
Two of the all-honest runs had one view change outside the measured interval, which was not traced.

## Attacks and faults

One valid run each, unless several figures are given. The baseline was 291 ms, and 274 ms for `advert_flood`.

| Scenario | p99, ms | Ratio | Of the silent control | Bytes |
|---|---|---|---|---|
| `f` silent, 1% loss | 270 | 0.93 / 0.95 | | 0.73 |
| `hostile_slices`, 1% loss | 287 | 0.99 / 1.00 | 1.07 | 1.08 |
| `partial_adverts`, 1% loss | 295 | 1.01 / 1.02 | 1.09 | 1.18 |
| `withholding`, 1% loss | 295 | 1.01 / 1.03 | 1.11 | 1.18 |
| `advert_flood` | 348 | 1.27 / 1.34 | | 1.14 |
| `filler` | 414 | 1.42 / 1.52 | | 2.23 |
| `hostile_lanes`, stage 1, 1% loss | 627 | 2.15 / 3.35 | 3.52 | 2.33 |

- A flood within the quota adds half to a replica's CPU use and 20 ms to p50, with a flat profile. The simulator has no CPU cost and shows 1.01.
- `filler` refused 1,279 honest messages at its onset in another run, whose emulator was 2.01 ms late against a limit of 2. The valid run refused none.
- Receipts paused for 410, 420 and 420 ms after the leader was killed. After a partition of 10 s into halves, p99 was within 20% again in 4, 10 and 5 s.
- With one 2 MiB message a second and no attack, p99 was 340 ms and the slowest message took 1,958 ms.
- An empty replica of 13 fetched 600 MB at 53 MB/s while `f` members stalled or corrupted their responses.
