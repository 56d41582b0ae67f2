# Hostile entry replicas kept their clients' messages

A model tester showed four cases on processes.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| An entry that held messages above 32 KiB got 499 of 500 from the Rust library. The hedge budget ran out, and messages expired | Only small messages made a member a suspect, since large ones are also slow on a slow uplink | If the hedge is saved sooner than the first attempt had waited, large messages avoid that member for at least four times the wait | Under a scarce bulk rate, large messages can leave an honest entry. Small ones stay |
| With `f = 2`, two members claimed upload progress for 24 s each, and a message of 2 MiB expired | Each attempt had its own extension | All attempts share one, of at most 20 s; with 24 s, 1 of 36 messages still expired. If it has used half of the lifetime, `f` members, at most four, get the message together | Up to three further copies of such a message |
| A Python client stayed with a member that delayed each receipt to 0.86 s | Its order of members ignored latency | It measures `f + 1` members, and leaves one that is clearly slower than the fastest | Every sixth message is a probe until they are measured, and then under 0.5% |
| One such member cut `submit_messages` from 4,000 to 2,200 messages/s | Chunks rotated over all members, and are collected in order | Up to `f` members whose last chunk took twice the median are skipped for `20 (f + 1)` times its duration | One slow chunk of an honest member moves its load to the others |

With `f` above 4, five hostile members in a row can still let such a message expire, at a client that has never had a fast upload.

**Tests.** `entry_that_holds_large_messages_is_avoided`, `claims_of_upload_progress_extend_only_one_attempt_of_a_message` in both libraries, `test_client_leaves_a_member_that_stays_below_the_hedge_delay`, `test_chunks_leave_a_member_that_stays_below_the_hedge_delay`.
