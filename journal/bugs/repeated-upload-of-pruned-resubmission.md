# Python uploads a pruned resubmission hundreds of times

A model tester of the fixes paused one of four pruning members, and resubmitted a pruned message of 1 MB. That caused 453 MB of traffic in 40 s.

**Cause.** Since the fix in false-pruned-beside-archive.md, the message stays pending while a member is silent. Retries still went to the members that had replied `pruned`.

**Fix.** Once a quorum has replied `pruned` to a message, it is sent only to members that have not refused it. A new epoch discards the refusals.

**Cost.** None is known.

**Test.** `test_resubmission_waits_for_the_archive_without_repeating_refused_uploads`. On real processes the traffic is 19 MB, including the group's own.

**Rust.** That client discarded the refusals once per second and asked every member again: 36 MB in the same case. It now keeps a quorum's `pruned` refusals, and only refreshes the epoch. Its test has the same name, and fails without the fix. The Rust fix was not run on real processes.
