# The leader's budget: established load and one delay controller

## Problem

On 100 one-core hosts, filler raised p99 from 631 to 4,293 ms, and with default parameters the groups refused honest
messages and did not recover. The budget had grown three lower bounds, each for one failure (see `small-hosts.md`).

Every replica logged, per block, when it saw the proposal, held the body, voted and finalized, and the leader logged its
budget. Two causes showed:

- **Filler became steady load.** A lane's carried rate rose whenever commits were normal, and a steady lane got three times
  that rate first. After a few seconds the fillers held the two thirds of the budget that steady lanes may use, and the
  busiest honest lane, served last, waited 1.8 to 6 s. That happened even in a group whose commits were never slow.
- **The threshold was absolute and late.** Nothing shrank until commits were 90 ms slower than the network explains, and a
  stretched interval multiplied the filler's bytes per block, to 1.9 MB.

## Design

1. A lane *establishes* its mean rate only while it never waits and the interval is not stretched. Filler that takes
   whatever it gets always waits, so it establishes nothing, without any test of what filler is.
2. Everything else shares one *spare* rate. A proportional controller holds the commit time at its base plus a margin. The
   base is learned while nothing waits, so geography, slow disks and silent members need no rule of their own.
3. Every replica runs both on its final blocks, so a new leader does not start from nothing.

## Steps, each measured by itself

Small hosts: p99 in ms of the phases honest / three failures / filler / silent, 140 ms blocks, 4.5 MB/s, the same 100 hosts, one run each.

| Build | p99 | Busy replies under filler |
|---|---|---|
| `9bb82fc` (profiled during the failures) | 631 / 1,466 / 4,293 / 1,311 | 6,229 |
| Points 1 to 3, margin of an eighth plus 12 ms, least spare rate 1.07 MB/s | 578 / 1,171 / 1,458 / 676 | 583 |
| Least spare rate halved, and the changes of `host-pace.md` | 582 / 1,286 / 942 / 713 | 126 |

13 members and their emulator on one 8-core machine, attack p99 in ms, single runs. All-honest is about 265, and 130 beside the busy lane.

| Build | 2 MiB filler | Bursts of all colluders | `filler_beside_busy_lane` | `holdout_continental`, all honest |
|---|---|---|---|---|
| `9bb82fc` | 354 | | 410, 492 | 334, 270 |
| The controller, lanes at three times their rate | 367 | 371 | 246, 229 | **1,450, 979** |
| Established lanes may burst twentyfold | | | 172 | 279, 303 |
| Margin of a twelfth, at least 12 ms | 309 | 309 | 160, 184 | 356, 274 |

## What failed

- **Three times the established rate was too little for bursts.** On a path with jitter and loss the spare rate sits at its
  minimum, so a fourfold burst made the busiest lane wait, which froze its rate. A holdout scenario showed this, so that
  scenario is no longer untouched: the fix was designed on `burst.toml` and unit tests, and then checked on it. The
  first fix, letting a frozen rate grow with the median member's, was not enough by itself (the second row has it).
- **The median as the detector of bursts is weak.** With `f` fillers above it, a few noisy honest lanes set it, and
  `3 × n` times that went to the fillers: blocks of 2 MB on small hosts. A burst is now divided in proportion to the
  established rates. A lane without history gets three times the median. That factor was added for a saturation figure of 155,000/s, which
  turned out to be the first run on a fresh machine, with any build.
- **The base stopped one margin short** after members went silent, which left no margin. The least rate now lasts until
  the base has nearly followed.
- **The commit time is a third of the harm.** With 450 kB blocks, commits took 25 ms longer, but batches left 25 ms earlier and
  1% missed their block. Hence the small margin.
- **Voters cannot see that the leader limits lanes,** so it says so. Believed without a check, that let a hostile leader
  throttle every lane for good; see `independent-attack-coded-path.md`.

## What remains

Filler that ramps up and never waits is indistinguishable from clients. It establishes its rate until the interval stretches or
the budget is full, which is what the previous design allowed at once. `capacity_bytes_per_s` is the operator's bound on it.
No strategy of the testbed ramps like that, so this is by reasoning.

Filler that starts one second after the honest load, before that is established, got 2,876 honest messages refused in 4 s at 40
members. The build with the wider margin refused none.
