# `f` members stopped every service by echoing one member's runtime

Found by a model's review. One correct member upgraded SQLite, and `f` hostile ones stated its version. Every other service then counted `f + 1` other
runtimes and was `diverged`, so the group admitted nothing until the upgrade was complete.

**Cause.** The rule was symmetric, so it could not tell the group's runtime from a new one.

| Option | Result |
|---|---|
| Stop only if a quorum differs | Two halves both run, and a query has two answers with `f + 1` votes each |
| Any other pair of thresholds | One side must stop at each split of the correct members, so the two thresholds sum to at most `2f + 2`. Raising one lets `f` members alone reach the other |
| Ignore members that have stopped | Hostile members stop a part of one side, and both sides then have a running service |
| Let a runtime stop only queries | One upgraded member and `f` hostile ones prove a result that the group does not give |
| Activate runtimes through the log | A new record and an operator's approval for each patch release |
| **Count endorsements instead of runtimes** | Chosen |

**Fix.** Each member endorses the runtime that a quorum had last, which it sees itself or adopts from `f + 1` members, and its own until then. The threshold
stays `f + 1`, so one side still always stops. An upgraded member endorses the old runtime, and stops only its own service.

**Cost.** 41 bytes per frame of samples. A rolling upgrade of correct members no longer stops the group, so a message whose result depends on the version can now
split the services between the `f + 1`th upgrade and the quorum's. That execution cannot be told from the attack. Only the old side proves results meanwhile.

**What remains.** Once more than `f` correct members have upgraded, hostile ones can stop both sides until the rest have. So can a restart of all replicas during the upgrade, which forgets the group's runtime.

**Tests.** The ledger's test of SQLite versions asserted the pause at two of four, and now requires a transfer at each step. `echoes_of_one_members_runtime_do_not_stop_the_service`, `only_one_runtime_runs_and_all_services_continue_after_the_last_upgrade`, which tries every split and claim of seven
members, and `group_saves_and_proves_results_at_each_step_of_a_rolling_upgrade_of_the_runtime` on processes.
