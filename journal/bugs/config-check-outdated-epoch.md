# `config check` passed a replica that could not start

Found by a model tester of the operator's tools. After `max_live_messages` was raised, it printed 527 MiB where the start needed 1,111.

**Cause.** It read only the group file, and a start also reads the epochs of the data directory.

**Fix.** `config check` and `fleet apply` ask the running replica for its newest epoch, and the check names the epoch that it used.
Reading the data directory was rejected: opening it deletes temporary files, which a running replica may be writing. For a stopped
replica the group file decides, as the command's help says.

**Test.** The end of `leaving_hosts_approve_and_the_leader_order_is_kept`.
