# A member that had missed an epoch signed false results

A model tester found it for [kept roots](../kept-roots.md). Fetched results had the same flaw before those existed.

**Cause.** The `f` correct members that an epoch's closing certificate does not need, `f` hostile ones and one leaked retired key are a quorum that states no later epoch. Their `f + 1` reports or signatures made a member
store false roots or results. It signed those with a key that the next epoch kept, which completed a proof with `f + 1` current keys.

**Options.** Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Void or repeat the adoptions when a later epoch becomes known | Too late: the attackers request the signature at once, and it names no epoch. The repetition also loses all statements if every disk and then every key is replaced |
| Store each adoption's epoch and time, and void it if the closing block is older | It keeps those statements, but is also too late |
| Name the epoch in the signature | Both libraries and `stockade verify` need a second kind of proof |
| Require a quorum's reports | `f` silent members would keep a new disk from getting any |
| Accept reports while the newest block is recent | Clocks may differ by 15 s, so every retired key would count for longer than that |
| **Accept fewer than a quorum's signatures only after a final block of their epoch that is newer than they are** (chosen) | Nothing false is stored, so no record changes and nothing is voided |

**Cost.** None with a quorum's signatures. Otherwise each page of statements, and each of four concurrent windows of results, waits for one block: up to 1 s in an idle group, plus the lead of the member's clock. That was not timed.
While the log is stalled, such results are not fetched.

**Limit.** The same keys can make the stale members finalize another block of the closed epoch, which defeats any check that those members can make. That follows from the quorum sizes, and has no test.

**Tests.** `member_that_has_missed_an_epoch_keeps_no_roots_of_f_members_and_a_retired_key` and `member_that_has_missed_an_epoch_fetches_no_results_of_f_members_and_a_retired_key` check the signatures before and after the member
learns the epoch, with and without a restart. The planted bug `results_of_an_unconfirmed_epoch` fails both.
