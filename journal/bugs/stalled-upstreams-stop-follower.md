# Stalled or just-in-time sources stopped a follower

Found by two model testers. Beside three upstreams with full disks, a follower was 129 s behind after 130 s. A paused upstream stalled it for 5 s per attempt, and a relay that sent a burst every 3 s kept it unready half of the time.

**Cause.** The head had one stream. It left a working member for each attempt at an upstream, its timeout doubled, and its deadline ignored newer confirmations.

**Fix.** [A second stream runs beside the first](../follower-sources.md), and replaces it only after keeping up. In the three cases the follower is now ready in 100% of the samples.

**Cost.** A trial doubles the head's traffic for 1.5 s. A follower whose upstream is late asks a member before its next upstream.

**Tests.** `stalled_upstreams_delay_the_head_only_once` and `just_in_time_source_keeps_no_follower_unready`, which fails with `follower_ignores_its_lag` planted.
