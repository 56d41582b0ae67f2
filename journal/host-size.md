# Telling that a host is too small

## Problem

On small hosts the p99 rose severalfold while every member voted and was ready, so `doctor` said healthy.

## Options

| Signal | Why not |
|---|---|
| The process's CPU time | Falls when the host is oversubscribed: in the last row below, each event loop ran under 20% of the time |
| CPU pressure of the host or cgroup | Counts any waiting task, including those that do not delay the replica |
| Wall time outside the loop's wait | Misses the time from the wake-up to getting a core |
| **The event loop thread's `schedstat`** | Chosen: time on a core and time on a run queue, from one read per second |

Their sum is the share of the time in which the loop is not idle. The ratio says what to change: waiting calls for more cores or
fewer neighbors, and running for a faster core or less work.

## The threshold

Four replicas pinned to one core of a busy machine, with default parameters. The shares are one follower's.

| Messages/s | Running | Waiting | p50 | p99 | `doctor` |
|---|---|---|---|---|---|
| 200 | 3% | 8% | 55 ms | 320 ms (includes the start) | healthy |
| 4,000 | 6% | 19% | 56 ms | 87 ms | healthy |
| 12,000 | 10% | 42% | 77 ms | 503 ms | healthy |
| 24,000 | 15% | 65% | 274 ms | 933 ms | hosts too small at 1, 2, 3 |

The median leaves its floor between 52% and 80%. I chose 80%, because a mean over 10 s at 50% also occurs on hosts that keep up.
This is one run on a shared machine, and the tail degrades before the threshold. Time that a hypervisor steals is not waiting time.
