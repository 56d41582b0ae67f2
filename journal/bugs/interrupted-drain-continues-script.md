# Ctrl-C during `drain` did not stop a shell loop

Found by a model tester of the fixes, on real processes. The loop went on to restart the next members. SIGHUP, or a replica that was paused for 5 s, left the drain in effect.

**Cause.** An earlier fix consumed SIGINT and exited with status 1, but bash aborts only if the signal terminated its child. SIGHUP and a failed call skipped the undo.

**Fix.** SIGINT, SIGTERM and SIGHUP are raised again after the undo. Ignored signals stay ignored. A failed call also sends the undo, which a paused replica executes when it resumes.

**Cost.** The command waits for one more call timeout at an unresponsive replica.

**Tests.** `interrupted_drain_is_undone`, which had expected status 1, and `drain_that_fails_on_a_paused_replica_is_undone`.
