# A removed replica often did not learn of its removal

Found by a model tester of the operator's tools, on real processes without any fault. It reported `no_quorum` as a voter, and `drain` named the healthy members as not voting.

**Cause.** The members close its links when they enter the new epoch, often before it has the closing certificate.

**Fix.** `drain` of a replica without links takes the newest epoch from the members' APIs.

**Test.** `replica_that_does_not_know_of_its_removal_drains`.

**Open.** The replica's own status says `no_quorum` until its group file is updated. An epoch proof is too large for the reply to a notice, and keeping links with removed keys was not attempted.
Two more designs were rejected without being built. The members' APIs serve the proof, but with TLS a replica has neither their authority nor a client certificate. Notices could carry it in parts, but that is a new
unauthenticated transfer with a buffer per member, and the only gain is the cause that an unready replica reports.
`replica_learns_of_its_removal_without_an_updated_group_file` is expected to fail.

The prompt of [a later fix](bug-nonmember-serves-abandoned-messages.md) does not help. It only starts an exchange, which this replica's dials already do, and no notice can carry the epoch proof.
