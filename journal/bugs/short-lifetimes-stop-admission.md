# After long-lived messages, every member refused those with a shorter lifetime

Two model testers found it. After 300,000 messages with a lifetime of 145 s, all members answered messages of 30 s with `busy` for 47 s, with the table 15% full.

**Cause.** The limit followed the average lifetime of the recent offers, and allowed all entries that outlast it only an eighth of the share.

**Fix.** Each future second releases its own room, and no lifetime is estimated. See [the derivation](../table-allowance.md).

**Cost.** Admission takes two passes over the seconds of a message's lifetime, which are 31 numbers by default.

**Tests.** `admits_short_lifetimes_after_long_ones`, and the model in `dedup/allowance/tests.rs`. The simulator's random scenarios now mix lifetimes.
