# `fleet apply` on restored state directories started a second history

Found by a model tester of the operator's tools, on real processes. The state directories were copied between `fleet keygen` and the first `apply`, and restored on a quorum of hosts. Two receipts for index 0 then verified.

**Cause.** The copies still had `key-is-unused`, which named only the key, so `apply` created voting data directories again.

**Fix.** The marker also states its own inode number and birth time. `apply` refuses any other file, and names both ways to continue. Treating it silently as used would keep a new group from ever starting if its directories were moved.

**Test.** `restored_state_directory_gets_no_voting_data_directory`.
