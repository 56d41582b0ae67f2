# A repeated `adopt-key` reported a binding that was not durable

A model tester of the operator's tools killed the command between the rename of `identity` and the directory sync. The repetition succeeded, and a power loss then restored the old identity.

**Cause.** `rebind_key` returned without a sync if the identity already had the key.

**Fix.** It syncs the data directory in that case too. `recovery apply` uses the same function.

**Cost.** One directory sync per command.

**Test.** `adopt_key_syncs_a_data_directory_that_already_has_the_key`.
