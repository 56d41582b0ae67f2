# `recovery apply` advised the reset of services that could not replay the log

A model tester recovered a group from a backup without a snapshot, after the services had dropped `service_version` 1. `apply` told every member to reset its service, and no service could then apply block 1.

**Cause.** `must_reset_service` required a complete log, but not that the service supports its versions, which `apply` cannot know.

**Fix.** It also requires that every epoch has the same `service_version`.

**Cost.** With several versions and no snapshot, the results without a proof are recomputed only if the operator resets services that support all of those versions.

**Test.** `test_recovery_advises_a_reset_only_if_the_log_has_one_version`.
