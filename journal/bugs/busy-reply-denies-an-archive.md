# One `busy` reply denied a true archive

Found by a model tester, as a regression of [the sample of a stated copy](one-claim-releases-the-only-copy.md). Beside an only archive with `api.client_max_subscriptions = 2`,
`member propose` refused to replace a dead member, and said that no member states that it is an archive.

**Cause.** The sample opens four subscriptions at once, and took any failure of one read for a missing block. The refusal about unreachable members omitted that failure.

**Fix.** A read is repeated after `busy`, `unavailable`, a lost connection or a timeout, within its 15 s. `drain --discard-disk` shares that code. The refusal names the member, the block and the cause.

**Cost.** A member that keeps answering `busy`, or stops after its statement, delays the refusal by 15 s.

**Tests.** `transient_failures_of_the_sample_do_not_deny_a_copy`, which fails with `transient_failure_denies_a_copy` planted, and `refusal_about_an_unreachable_member_names_the_failed_sample`.
