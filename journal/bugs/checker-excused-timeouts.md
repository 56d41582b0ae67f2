# The testbed and the checker excused timeouts

Found by a model reviewer. CI accepted a timeout in place of `busy`.

**Cause.** Without `check_performance`, the testbed ignored unanswered messages, and the checker those that were saved later or refused somewhere. The checker also excused the 30 s after each fault, which covered `ci.toml` from its third second on.

**Fix.** Both assert an outcome whenever the client has waited for the API's 10 s. In the checker, a fault excuses only a message that ends or expires within the scenario's `recovery_s`. In `ci.toml` none that times out does.

**Cost.** A machine that stalls the group for 15 s fails that scenario.

**Tests.** `test_short_faults_of_the_ci_scenario_excuse_no_timeout`, and the two tests of a short timeout, in the checker and the testbed.
