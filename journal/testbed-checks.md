# How the runner checks the promises

## One path for one machine and for a thousand

A fleet cannot return a record per message. Each host therefore reduces its run to histograms per time bin, resource
use, and digests of each log at fixed lengths, and a local run is a fleet of one host with finer bins. The report is a
pure function of these, so its checks are tested with planted violations and no processes. In a five-host rehearsal with
two groups of four, a host with two replicas wrote 6 KB.

**What failed.** A host first read its logs as soon as its own load had ended. Other hosts got receipts after that, and
`merge` reported `replica 0 has 311 messages, but a receipt has index 313`. The first rehearsal passed by luck, and the
integration test caught it. Ignoring short logs would have hidden a truncated one, so all hosts now read at one time,
after every host's last possible receipt.

## The reference for a recovery

Faults apply in every run, so the baseline's same seconds would be just as slow after a bad recovery. A recovery is
compared with the time before the first fault instead. It is checked in the 10 s after its deadline, because one late
second vanishes in a long window's p99. Throughput is compared as saved per offered messages, since the two intervals
have different Poisson arrivals.

**What failed.** With `time_scale = 0.22`, 7 of 21 faults left no whole bin between their deadline and the next fault,
and their checks were skipped without a trace. The report now says for each fault whether its recovery was asserted.

## The audit reads payloads

The API can return ids alone, which would be much faster: reading 13 logs of about 1 GB each took about 25 s on a busy
machine. The audit still reads whole messages and recomputes their ids. That is how the first fault run found that a
replica with a flipped bit kept voting but could no longer serve an old block.

## Failing over does not hide a slow replica

The client hedges and backs off. Attributing a message to the replica that finally saved it would make a victim look
idle instead of slow, so it counts toward the scheduled entry replica, and `redirected_count` shows how many moved.
