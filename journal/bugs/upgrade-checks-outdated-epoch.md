# The upgrade's check passed, and then neither release started

Found by a model tester of the operator's tools. A group of `66b9789` had raised `max_live_messages` without updating its group files. The new `config check` passed, each new replica
exceeded `max_memory_bytes`, and the earlier release refused the converted directories.

**Cause.** A replica of `66b9789` does not report its epoch on the admin socket, so the check used the group file. So did the check that precedes the conversion.

**Fix.** Both read the epoch proofs of the data directory, with a scan that neither locks nor writes it. That also covers a stopped replica, and `fleet apply`.

**Cost.** One scan of the newest segment, unless the replica reports its epoch. If the directory is unreadable, the group file still decides.

**Test.** `checks_the_memory_of_the_stored_epoch_before_it_converts_a_directory`. In the tester's script, with running replicas of `66b9789`, the check now refuses.
