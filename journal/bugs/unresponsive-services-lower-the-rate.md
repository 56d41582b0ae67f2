# Unresponsive or stopped services lower the group's rate

Found by a model tester. While the services of `f + 1` members hung in a call, the group's rate fell to nearly zero. If they stopped just after a slow block, their last estimate limited the group for 5 s.

**Cause.** A service alone cannot tell a call that never returns from a costly block, so it stated an ever lower rate, and `f + 1` such statements were the group's rate.

**Fix.** The estimate of a service that is stopped, or overdue with a block, is marked as provisional. Its member raises it at most to the rate that `f + 1` running services have measured. One of those is correct, and its rate includes that block.

**Second find.** The first fix always raised it that far. A model tester restarted one of two slow services for 1 s under overload, on real processes: the other one lagged, and the group refused all messages for 10 s.
The rate now rises above the service's last measurement only by the factor by which the running services have become faster, and not above that of a slower running one. Test: `short_stop_of_slow_services_keeps_their_limit`.

**Tests.** `unresponsive_services_leave_the_rate_to_the_running_ones`, `services_that_stop_after_slow_blocks_leave_the_rate_to_the_running_ones_at_once`.

**Cost.** While slower services are overdue with a costly block, a liar can make the group follow the fastest correct service. Hung services that were slower than the others keep their lower rate.

**What remains.** Beside at most `f` running services, hung ones still lower the rate, and stopped ones for 8 s. The running ones cannot be told from liars that flood the group during a costly block, and no result has a proof then.
