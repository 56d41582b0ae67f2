# Two recoveries from one backup formed evidence against correct members

Found by a model tester of the operator's tools, on real processes. `stockade verify` accepted one signer's votes from the two closing certificates as `conflicting_commits`.

**Cause.** Every recovery signs at `RECOVERY_VIEW`, so both closing blocks had the same epoch, view and height.

**Fix.** Votes from that view on are no proof, in `stockade verify`, the Python checker and the log. Blocks under rules version 1 replay as they were written. The tester's script now passes.

**Cost.** A hostile member that signs two plans leaves no proof. If an earlier release convicted a member with such votes, that evidence no longer verifies.

**Tests.** The test vector `commits of two recoveries`, and `votes_of_two_recoveries_convict_only_in_a_log_of_the_earlier_rules`.
