# Readiness and negative answers

## Problem

`171778e` had one flag, the protocol's `is_ready`, and copied it into a snapshot five times a second.

- It stayed true with a dead service, a full deduplication table, a full disk or a stalled sync, and clients were told
  "at capacity". The page was green with members down, and kept its values when the replica died.
- The snapshot had no age. After a pause the API thread ran before the event loop, and answered "end of log" from it.
- A service's rejection and a too distant expiry became `invalid` without any check that the replica had the log.

## Decisions

**One assessment, made in the event loop.** Only that thread sees the protocol, storage and the service together. The
alternative, letting each interface combine flags, is what had drifted apart. The API adds one thing, the snapshot's age.
gRPC health had a copy that a timer refreshed, so it could be served stale after a pause; it is now computed per call.

**Two questions.** "Can it save?" and "is its log complete?" differ: a replica with a dead service must be unready, and can
still say that an id is unknown. One flag for both would have made reads fail during every service restart.

**Age runs from the protocol's last step, not from the snapshot.** The first idea was to stamp the snapshot. But under back
pressure the loop publishes snapshots without running the protocol, so a fresh stamp would have covered a stale flag.

**A negative answer also waits for the height that `f + 1` members report,** and a block that is delivered but not
certified here is no end of the log, because another replica may have issued its receipts. A round trip to a quorum per
negative answer would make them linearizable. It was not built: polling the end of the log would cost a round trip each,
and clients already need `f + 1` agreeing members.

**The node's age check is not enough by itself.** With it alone, the process test of a pause still got `unknown`: the
resumed protocol read the heartbeats that had queued during the pause, and was ready again at once. Peers now echo the
replica's own clock.

**`no_progress` does not refuse.** A message that is admitted during a leader change is usually saved, so only the probe
and the timeout's text change. A stalled sync does refuse, since nothing can leave the replica.

## Alerts

The old rules took medians and counts over series. A target chooses how many series it exports, so one hostile target was
a majority. It could also make a rule fail for every group, with two series that differ only in a label that the alert
overwrites, such as `severity`. Each rule now reduces to one series per target first. The threshold is a third of the
configured targets, not of those that answer: otherwise hostile replicas become a third when honest ones are down, and a
group with no replica up has no series to alert on. Latency became an alert per replica, because one hot entry replica is
never a third.

`deploy/test_monitoring.py` checks this with Prometheus 2.42 and a target that forges 200 series, and reads the page in
Chromium at 1,280 and 375 pixels.
