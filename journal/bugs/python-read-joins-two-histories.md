# A Python read joined the pages of two histories

A model tester's recorded check found it: one `read_messages` call that spanned a lossy recovery returned abandoned and new messages as one list. Each page was checked for a recovery, and their sequence was not.
`wait_for_proven_results` had the same loop. Both now start again when a recovery becomes known, within the same timeout. The Rust library returns one page per call.

**Tests.** `test_read_that_spans_a_recovery_returns_one_history`, `test_results_that_span_a_recovery_are_of_one_history`.
