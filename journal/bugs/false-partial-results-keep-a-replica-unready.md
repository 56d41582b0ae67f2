# A false holder kept a restored replica unready

A model tester found it with a faulty member that answered with one false result of 512 KiB, and sent another every 10 s. The replica asked only that member, for up to 20 s per message of the block.

**Cause.** A full response for one block pinned its holder, each response restarted the timeout, and the root is checked only after the last message.

**Fix.** A result above the limit voids the response. If another holder claims the block, each continuation must arrive within four times the first response's duration, and at least 1 s.
A holder whose response was wrong, late or mostly unneeded is asked last in all later transfers, until it has supplied a useful one.

A second concurrent download of the block was rejected by reasoning: it doubles the traffic for large blocks exactly on a slow link.

**Limit.** A holder that meets those timeouts can use them once per start: one response per 512 KiB of the block's largest possible results, in each concurrent job.

**Tests.** `holder_that_continues_a_block_slowly_is_replaced` and `holder_that_has_sent_false_results_is_asked_last_for_later_windows`.
