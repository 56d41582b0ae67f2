# A restart beside `f` stopped members waits for a timeout

A model tester stopped one of four processes for good, and restarted a follower eight times, with 25 ms of one-way delay. Before the
[signing reservation](../signing-reservation.md) the receipts paused for 0.3 to 0.7 s. With it they paused for 2.3 to 7.5 s.

**Cause.** The restarted member abstains, so the view cannot certify a block. No member knew that. The view change needed the restarted member's
suspicion, which waited for its start-up grace and then for the progress timeout. Each such view also counted as a failed one, and lengthened that timeout.

**Fix.** A status states the abstention. A member suspects the leader at once if the leader abstains, or if somebody does and the other linked voters are no quorum.
The same run then paused for 0.4 to 0.6 s, and once for 1.2 s while the stopped member was still linked. After SIGKILL of `f + 1` or all of seven members, all were ready within 1.0 s instead of 3.5 s.

The rule counts links, not recent statuses. Otherwise colluders could end every view of a network with heavy jitter, and no timeout would grow.
So a member that has stopped without closing its links counts as a voter until they time out, and until then the others wait for their own timeouts.

**Tests.** `restart_beside_f_stopped_members_changes_the_view_without_a_timeout`, `restart_of_the_leader_changes_the_view_without_a_timeout` and
`suspects_the_leader_only_if_the_view_needs_an_abstaining_member`.
