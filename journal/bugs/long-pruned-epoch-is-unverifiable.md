# The commands could not verify the start of a long pruned epoch

A model tester grew a group from 4 to 10 members after 16,000 blocks, whose only archive was 400 ms away. `stockade verify --confirm`, `stockade subscribe` and Python's first read then failed
as `unavailable`. This was a regression of [the bound on a grown group's hostile signers](first-members-forge-history-after-growth.md), and retired keys had the same effect before.

**Cause.** The client reads the summaries from the epoch's closing block down, 1,024 per call, for one timeout. It keeps its progress in memory, but left the repetition to its caller, and a command starts over.

**Fix.** In both libraries, a query or a subscription repeats an attempt that ends with an unproven block if that attempt has verified a range below all known summaries of its epoch. A source must therefore
supply 1,024 new summaries of the true chain per attempt, and the epoch's length bounds the repetitions.

Extending the timeout while summaries arrive was rejected. A hostile member could then hold a current subscription for the whole epoch with one forged page, while the others can serve it.

**Cost.** With 17,000 blocks at 400 ms, `verify --confirm` takes 10 s, `subscribe` 14 s and the first Python read 13 s, against about 1 s before the growth.
Each attempt asks the members again, and fetches the page again. A Rust call can last as long as the epoch's summaries take, also when a hostile member has forged the block. The ranges are still
fetched in sequence, and by every new client. Python's calls end at `timeout_s`, and the next one continues.

**Tests.** `read_and_subscription_continue_while_summaries_are_verified` in both libraries, and `read_and_subscription_end_once_no_new_summaries_are_verified`.
