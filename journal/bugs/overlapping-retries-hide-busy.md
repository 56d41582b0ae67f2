# Overlapping retries kept a refused message from ending as busy

`message_that_every_member_refuses_ends_as_busy` failed in about 1% of its runs, which a model tester traced. When every member refuses only after seconds, the Rust library hedged again before the open attempts had ended.
One was then always open, so the message ended as `outcome_unknown` at its timeout. The Python library did so every time.

Without `retries_busy`, neither now repeats a message at a member that has refused it while other attempts are open. They wait for at most twice the delay of a `busy` reply, so a silent member delays no prompt retry.

**Tests.** That test now makes 100 runs, and none of 4,000 failed. `test_reports_busy_if_every_member_replies_busy_after_a_deferral`.
