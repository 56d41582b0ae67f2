# Replicas refused every message after round trips rose above 2 s

Found by a model tester of the replica. When round trips rose from 0 to 3 s, all four replicas reported `no_quorum` for about 10 minutes, while they
certified blocks. If one member was 4.4 s away and a near one stopped, the other two stayed unready.

**Cause.** An echo counted for 2 s and the [`f + 1`-th largest base round trip](long-round-trip-unready.md). A base round trip rises by 0.5 ms per
measurement, and that rank ignores a single long link, even if the quorum needs it.

**Fix.** A peer's echo counts for at least 2 s and the newest measurement of that peer's own link. A hostile peer can extend only its own echoes, which
it could keep current anyway. No timeout and no allowance of the leader reads the measurement.

**Cost.** A replica that is cut off while its links have standing queues reports ready for up to that queueing delay longer, which is still about 2 s
after the last echo arrived.

**Not changed.** Timeouts still follow the base round trips, so they assume at most 2 s for minutes after such a rise.

**Tests.** `saves_messages_after_round_trips_rise_above_two_seconds` and `saves_messages_when_the_quorum_needs_the_only_distant_member`.
On real processes behind a delaying proxy, every submission got 200 after a rise to 3 s or 4.4 s, and with the single distant member.
