# Catch-up and state sync

Its choice between replay and snapshot is superseded by `catch-up-modes.md`.

## Problem

One mechanism has to end a lag of a few blocks in two round trips, and to move gigabytes at the speed of the downlink
while `f` holders withhold or corrupt. Blocks are delivered in order, so one missing chunk blocks all later ones, and
the buffer behind it must stay bounded.

## Design

The certified headers are the manifest. Ranges of about 32 headers each end in their own certificate, so they are
verified independently and fetched in parallel. The tips' offsets give the size of each cut entry, from which chunks
of up to 512 KiB are planned; the digest chain from each tip verifies them. 24 MiB are requested or buffered at once.

Two alternatives were rejected without being built. A separately certified manifest needs an extra round of
signatures for information that the headers already carry. Fetching whole blocks with their data saves a round trip,
but a response then cannot be sized in advance or divided among holders.

## Experiment

`cargo test --release -p stockade-sync measure_bandwidth_shares -- --ignored --nocapture` runs the sync and the
fetcher on a virtual clock with real encodings and verification. The round trip is 100 ms, and responses share one
downlink in arrival order. There is no transport, disk or serving quota, and verification takes no virtual time. The
`f` colluders also claim the greatest possible height. The history has about 3.3 GB at n = 40 and 1.5 GB at n = 4 for
100 MB/s, a fifth of that for 10 MB/s, and a twenty-fifth for 1 MB/s.

Each figure is the batch bytes delivered as a share of the downlink's capacity, start-up included, in the worst of
three seeds. Each row adds one change to the row above. A cell is *all honest / worst strategy*, at n = 40.

| Version | 100 MB/s | 10 MB/s | 1 MB/s |
|---|---|---|---|
| Hedge at twice the median response time; queueing target 150 ms | 0.977 / 0.917 | 0.612 / 0.500 | 0.168 / did not finish |
| Timers follow the queue and back off while nothing arrives; target 60 ms | 0.919 / 0.859 | 0.846 / 0.659 | 0.469 / 0.444 |
| Target 100 ms | 0.948 / 0.891 | 0.898 / 0.698 | 0.467 / 0.449 |
| The window shrinks by a quarter of each late chunk instead of half | 0.977 / 0.899 | 0.945 / 0.787 | 0.467 / 0.449 |
| Large probes use at most 1/32 of the delivered bytes | 0.979 / 0.895 | 0.950 / 0.867 | 0.820 / 0.808 |
| Target 150 ms (chosen) | 0.979 / 0.890 | 0.972 / 0.900 | 0.820 / 0.800 |

The chosen version by strategy:

| Colluders | n = 40, 100 MB/s | n = 40, 10 MB/s | n = 4, 100 MB/s | n = 4, 10 MB/s |
|---|---|---|---|---|
| none | 0.979 | 0.972 | 0.973 | 0.971 |
| stay silent | 0.974 | 0.944 | 0.933 | 0.970 |
| answer after 1.8 s | 0.966 | 0.922 | 0.933 | 0.967 |
| corrupt the last byte | 0.967 | 0.927 | 0.934 | 0.953 |
| send at most 70 kB | 0.952 | 0.966 | 0.935 | 0.958 |
| serve four requests, withhold one | 0.890 | 0.900 | 0.943 | 0.941 |

A chunk becomes blocking once 4 MiB of later data have overtaken it. Against the last strategy at n = 40 and
100 MB/s, with the 100 ms target, that gives 0.895; a threshold of 8 MiB gives 0.901, and never raising the urgency
gives 0.826. At 10 MB/s the rule costs a little (0.867 against 0.891), and against the other strategies it gains
nothing measurable, since ranking has removed those holders by then.

One simulated sync of 3.3 GB took 1.7 to 1.8 s of wall time on one thread, serving and verification included.

## Wrong guesses

- **That a median of recent response times would prevent needless hedges.** It lags behind a growing queue, so
  requests became overdue merely by waiting, and their duplicates lengthened the queue. At 200 kB/s the first version
  had delivered 61 of 100 blocks after more than ten times the ideal duration. A request is now overdue only after the
  responses to earlier requests have stopped arriving.
- **That a lower queueing target would help.** It was lowered together with the repair above and cost 6 points at
  100 MB/s: the window undershot after each overshoot.
- **That probes are negligible.** A probe of 512 KiB per holder every 20 s is about 1 MB/s at n = 40.

## Real processes

These are single runs on a shared 32-core machine with load averages of 20 to 90; the testbed marked its runs
invalid unless noted. The reference is `sync_bytes_per_s` = 30 MB/s. That limit applies to each holder, so a sync can exceed it. A
holder supplies at most 11.4 MB/s (`peer_bytes_per_s`), and about 7 MB/s at 100 ms (`window_bytes`).

**3.5 GB into an empty replica**, n = 4, no delay, 1,000 messages/s meanwhile: 160 s, including a SIGKILL after 20 s
from which it resumed. The steady rate was 22.8 MB/s (76%), the quota of two holders; the third was demoted. With three
holders a shorter sync ran at 35 MB/s. RSS stayed between 38 and 53 MiB, and was 40 MiB afterwards against 44 to 47 MiB
at the other replicas. With a log of 3.2 GiB in the page cache, a restart served the API after 0.11 s and was ready after 0.32 s.

The preload of that run (33 MB/s) exceeded what a lagging replica can fetch, so one replica fell behind for good. Wiping
another one then halted the group for about 17 s, until the first had caught up. The default `capacity_bytes_per_s` of
32 MB/s leaves a group of four almost no margin for catch-up.

**400 MB at 100 ms**, n = 7, 500 messages/s meanwhile, from the start of the process until it votes:

| Two hostile holders | Default | `max_queue_delay_ms = 500` |
|---|---|---|
| None | 17.2 s, 78% | 13.1 s, 101% |
| Answer after 1.9 s | 35.4 s, 38% | 17.2 s, 77% |
| Corrupt | 27.3 s, 49% | 18.2 s, 73% |

The two default runs with hostile holders had a later build and the highest machine load, and in the stalling one a
second replica lagged too. An honest default run of 900 MB beside a compilation reached only 32%. The likely limit is
the transport's pacer, which takes scheduling delays above 10 ms for queueing; only the honest row compares it under equal
conditions. Two later, valid runs with the default configuration (CPU pressure 13 to 14%) took 18.2 s (73%) with
stalling holders and 17.2 s (78%) with corrupting ones. Four honest holders can supply about 29 MB/s at this round trip.

**A catch-up that never ended.** At 10 MB/s a restarted replica stayed 13 to 20 blocks behind. History requests ended
at a lag of 16, where requests by digest took over, and those have a quota of 1 MB/s per holder. Merely continuing the
history requests changed nothing (17 to 19 blocks), presumably because the refused requests by digest put every holder
into backoff. Requesting only history until the lag is at most 2 ends the lag in under 2 s.

## The window of small groups

The runs above read 73 to 78% whether holders were honest or hostile, and blamed the pacer. Sampling the replica's `message_count`
every 50 ms showed a steady 24 MB/s from four honest holders instead: 6 MB/s each, against 7.9 MB/s for three quarters of a 1 MiB
window per 100 ms. The limit was the number of holders, and the earlier figure also included the rejoin.

The scenario has 100 ms round trips, tmpfs, `load.preload_bytes` of 300 MB (200 MB at n = 40), 500 messages/s, a kill of replica 2
with an empty disk, and `withholding` by the last `f` members throughout. Time runs from the start of the process until the preloaded
messages are delivered, so it includes about 0.8 s before the first chunk. Each cell is one run, beside compilations on other cores.

| Members | `window_bytes` | Stall | Corrupt | Mixed |
|---|---|---|---|---|
| 7 | 1 MiB | 72% | | |
| 7 | 2 MiB, as an override | 128% | | |
| 7 | 2 MiB, as the default | 98% | 100% | |
| 13 | 1 MiB | 119% | 134% | 161% (a later commit) |
| 40 | 1 MiB | | | 131% |

The difference between the two rows with 2 MiB is unexplained; they had different builds and different load beside them.

A window of 2 MiB for everyone would add about 80 MiB to the memory bound at n = 40, where it is not needed. The default is now
12 MiB divided among the links, from 1 to 2 MiB each, so groups of 13 or more are unchanged. It is chosen at the
start of the process. A group of four with one hostile holder stays below the goal, since `peer_bytes_per_s` limits two holders to 80%.

## Repair of damaged blocks

The first plan was to verify one holder's record against the successor's summary. That proves the header, the ids and
each lane's tip, but not the first batch of a lane's range, nor which copy of a duplicate was delivered. The first
needs an unbounded backward scan, and the second a deduplication table that no longer exists. The repair therefore also
requires the same record from `f + 1` members. Adding both to the summary's digest would let one holder suffice.

## Limits

- Certified blocks must be at most 1,024 blocks and one frame of headers apart.
- A block is delivered whole, so one block that exceeds the window is buffered whole.
- Batch digests do not cover signatures, so a holder can alter the signature of a synced batch. Its content and
  order are unaffected.
- Certificates are checked with the keys of their own epoch. If a quorum of an old epoch's keys is compromised, a
  replica that syncs that epoch can be given a forged branch of it, although it rejects any forged later epoch.
