# Draining, and what operators can conclude from replicas' views

## Problem

A rolling restart should lose nothing and keep p99 within 20%. A replica that merely stops leaves admitted messages
waiting for a hedge, and a leader that stops is replaced only after a silence timeout.

## Handover

A draining leader sets a flag in its status. Peers suspect it at once, and the ordinary view change follows. The old
leader proposes throughout the suspicion and leave rounds, so ordering pauses only from entering the view to the first
commit in it: report, proposal, prepare and commit, four one-way delays. At 100 ms RTT the longest gap in receipts during
a rolling restart was 210 to 290 ms.

Two ways to shorten that were considered and not built. Stopping proposals early, so that the pipeline is empty when the
view ends, only moves the wait to the messages that arrive next. Letting the successor extend the old view's blocks
without reports changes the rule on which safety rests.

So one handover delays about 0.1 to 0.2 s of traffic by more than 20%, and p99 survives only if handovers are rare. The
choice of successor decides that. The counts are for a restart in leader order:

| Successor | Handovers | Outcome |
|---|---|---|
| Next in the leader order | one per member | Not built: leadership runs ahead of the restarts |
| Named by the old leader | 1 or 2 | Not built: a hostile leader would name a colluder |
| The predecessor | 2 | Built first. Adjacent colluders could pass leadership along their whole run |
| `f` entries earlier | 2 | Chosen. It lies beyond any run of `f` colluders |

The first version kept its own list of leaders that had handed over. The list of replaced leaders made that redundant.
With every member draining there is no candidate; the leader then keeps leading, since the usual fallback to the next view
would change views without end.

## Measurements

`scenarios/rolling_drain.toml` with 7 replicas, 1,000 messages/s and 100 ms RTT. Each member is down for 4 s, and the whole
restart takes 35 to 36 s. The reference is the same run before the restart. The machine was oversubscribed, and the
testbed marked every run invalid for CPU pressure or emulator lateness.

| Successor | p99 during, ms | Reference, ms | Ratio | Longest gap, ms | Unsaved |
|---|---|---|---|---|---|
| Predecessor | 375 | 504 (disturbed) | | 290 | 0 |
| `f` earlier | 309 | 266 | 1.16 | 240 | 0 |
| `f` earlier | 305 | 277 | 1.10 | 240 | 0 |
| `f` earlier | 297 | 1,368 (disturbed) | | 210 | 0 |

In the last three runs, the 5 s intervals with a handover had a p99 of 369 to 428 ms, and the other intervals of the
restart 276 to 297 ms. The ratio therefore depends on the pace: a much faster restart would exceed 1.2. A restart
without draining was not measured. The testbed's clients have no delay to their entry replica, so the round trip that a
refused message costs a distant client is not in these figures.

## Diagnosis

The first `doctor` named every member whose stalls `f + 1` others reported. Under withholding and partial adverts at two
of seven members, followed by a flood, one victim had counted 11 to 17 stalls against three honest members and only 5
and 7 against the hostile ones: holders that stall are soon not asked, while honest relays of the withheld lanes are.
One honest member already had two witnesses, so a single liar would have framed it. Stalls remain a finding, but only
violations, floods and sanctions make a likely attacker.

With all disks full, `doctor` reported progress, because empty blocks continue. More than `f` full disks now count as a
blocker.

Running the dashboard against Prometheus showed that every quantile was NaN: the last bucket's bound was `f64::MAX`
instead of infinity. `promtool check metrics` had accepted that.
