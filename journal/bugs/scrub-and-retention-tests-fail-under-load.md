# Two tests fail on an overloaded machine

Each failed once, without a saved log. These causes were reproduced; the product was right in both.

**`scrub_finds_damage_although_the_replica_restarts_more_often_than_a_pass_takes`** looked for a log line after SIGKILL. The line can still be queued, and the next process
loads the finding and does not log it again. Delaying that write by 0.5 s failed the test, and 12 runs on one core did not. It now reads the file `findings`, which is durable before the scrub's position advances.

**`test_only_a_correctly_pruned_history_is_accepted`** failed in three of three concurrent runs on one core. Messages passed the clients' timeout of 4 s, which the checker counted against promise 5
although the scenario has `check_performance = false`. The testbed's own check did not. Noting every such timeout also accepted a message that was dropped without a reply.
Without that setting, the checker therefore excuses a timeout only if the message is in the log, or an honest replica has refused it.
One of three runs then still failed: its replicas were unready for most of the 12 s, and one had not pruned, which the test requires.

Two tests of `test_limits.py` also failed on a busy machine, because a delayed load generator had scheduled messages after the end of their window. Their fixture now omits those.
