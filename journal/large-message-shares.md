# A share for large messages that filler cannot take

## Problem

Bulk lanes shared their rate equally, fragment by fragment, and queued in turn for the space in which two messages of 2 MiB travel. In `scenarios/large_messages_beside_filler.toml`,
honest messages of 1 MB took 2,679 ms at the median and up to 7,355 ms, against 304 and 743 without filler (simulated).

## Options

The first four were rejected by calculation.

| Option | Assessment |
|---|---|
| Reservations from the final blocks, as for main lanes | A lane sends one such message in 3 to 100 s, so it needs a burst and no rate. Filler claims the free pool within a second |
| Least bytes served first | With 40 members each filler gets 0.17 MB/s, which is less than the busiest honest lane sends |
| A virtual clock | A lane that was heavy starves until the filler has caught up with it |
| Priority for lanes that were idle, alone | Fillers that take turns are never backlogged, and starve the others |
| Priority for lanes that rarely wait, a floor for the others, and reservations that grow only while nothing waits | **Kept** |

## Steps

Simulated with 13 members: the median and the maximum in ms from the filler's onset, for one or two seeds. Without filler they are 304 to 322, and 437 to 831.

| Change | Result | What remained |
|---|---|---|
| Sparse lanes go first and may borrow; backlogged ones use weighted fair queueing by message | 461, 2,218 | Filler in the main lanes filled the window of bytes that are not final |
| Loans have a window of their own, and the shortest queue goes first | 357, 3,523 | At the onset all fillers were sparse. They borrowed 7.8 MB, and the busiest honest lane became backlogged behind them |
| A lane within its reservation stays sparse; in a crowd, only short queues are | 353, 900 to 1,147 | A filler's lane is empty for a round trip after each message, and became sparse again. Two of its messages then took all the space |
| A backlogged lane needs a second without waiting; a loan reaches the rate of an idle group | 324 to 334, 539 to 856 | |

Tests then found these faults:

| Fault | Change |
|---|---|
| Honest overload of both kinds of lanes spent the loan. Admission followed that rate, and withdrew 4 of 86 messages while the loan was repaid | No loan while more than `f` main lanes wait, and lanes repay their own loans slowly |
| Fillers that take turns spent the whole loan | The last quarter is for established lanes |
| A loan doubled the window of a single lane while commits were slow | No loan without a competing lane |
| A lane that had been served first had a lower weight afterwards, so one of its admitted messages was withdrawn | The weights depend only on the reservations. That did not suffice, so only established lanes go first while more than `f` main lanes wait |
| In an honest burst at all 7 members, the lanes that stayed sparse longest admitted at that rate, and 3 of 334 admitted messages were withdrawn | Only established lanes go first while a quorum of bulk lanes waits, which `f` members cannot cause. All 319 admitted messages are saved |
| Short blocks counted as savings and long ones were clipped at zero, which repaid 0.3 MB/s | Only savings beyond one large message repay |

## Results

Simulated, from the filler's onset: the median and the maximum in ms of about 48 messages.

| Run | Without filler | With filler | Ratio of the maxima |
|---|---|---|---|
| 13 members, seed 1 | 321, 831 | 331, 856 | 1.03 |
| Seed 2 | 303, 486 | 327, 564 | 1.16 |
| Seed 3 | 305, 437 | 325, 539 | **1.23** |
| 22 members | 309, 633 | 332, 671 | 1.06 |

Real processes ran once, with 13 members on four cores of a machine that other work overloaded. **That run failed:** the median rose from 537 to 7,373 ms, and 9 of 34 messages were not saved.
It was not traced, and no run on a quiet machine exists.

On simulated one-core hosts (those of `full_hosts.toml`, with filler in place of the three failures), the small messages' p99 in ms was:

| Filler | Before | After |
|---|---|---|
| 30 kB, four seeds | 486, 624, 693, 636 | **996**, 570, 548, 618 |
| 2 MiB, one seed | 3,026 | 1,450 |

With 40 real members and a build before the corrections in the table of faults, the stages of `filler.toml` were shortened to 8 to 13 s. p99 was 272 ms without filler, 297 with 30 kB and 315 with 2 MiB,
in a run that was invalid for an emulator lateness of 2.14 ms. A valid run on tmpfs had 266, 279 and 307. So large filler costs one block interval even without a disk, and that target is still missed.

## Costs and what remains

- Hosts that are short of CPU keep a quarter of the bulk rate, and reservations shrink with it. An established 1 MB/s then no longer fits, which probably explains the failed run.
- Two such messages a second are nearly the whole bulk rate. They kept a median of 339 ms in an earlier step, but a cluster of them exhausted the loan and took 2.6 s.
- Fillers that take turns, so that none waits, compete equally with an honest lane that has no reservation. Once that lane is backlogged, they can hold it to an equal share of the bulk rate,
  where it had `1 / (f + 1)`. They can also borrow 9 MB once, unless the hosts are short of CPU or the interval is stretched.
- Reservations end with the leader's view, and do not grow while filler waits.
- A flood of fragments that the leader discards shares the credit for fragments equally with an honest upload, which then needs further round trips.
