# A removed replica often did not learn of its removal

Found by a model tester of the operator's tools, on real processes without any fault. It reported `no_quorum` as a voter, and `drain` named the healthy members as not voting.

**Cause.** The members close its links when they enter the new epoch, often before it has the closing certificate.

**Fix.** `drain` of a replica without links takes the newest epoch from the members' APIs.

**Test.** `replica_that_does_not_know_of_its_removal_drains`.

## Its own status

It still said `no_quorum` until its group file was updated, because an epoch proof is too large for the reply to a notice.

**Fix.** The notice of each dial also names the replica's key and newest epoch, and a member whose later epoch lacks the key signs that. With `f + 1` signatures the replica reports `not_voter`. Nothing else depends on them.

**Cost.** One signature per dial of a removed replica, within the quota of notices. A replica with an empty log sends no notice, and still reports `no_quorum`.

**Test.** `replica_learns_of_its_removal_without_an_updated_group_file` and `key_is_removed_only_if_f_plus_one_members_signed_for_it_and_the_newest_epoch`.
As an expected failure, the first test required `epoch` 1. That field is the epoch of the delivered log, which needs the closing block, so the test now checks the reported cause.
