# Signatures and members of an abandoned history harmed the recovered group

Found by model testers of recovery and of services. A recovery reused the number of a lost epoch, so all lost receipts verified, and public certificates formed proofs against
every member. A member that had missed the recovery served lost messages, was convicted, made the others discard their signing states, or supplied its snapshot.

**Cause.** A signature named its epoch only by number, and replicas had no way to notice that a peer was on another history.

**Fix.** Signatures cover a signing id, which each recovery derives from its closing header. A status names the sender's newest recovery, and members that differ in it
exchange only epoch proofs. A replica refuses a proof or a group file that contradicts its log. It stops, and marks its directory, once `f + 1` members know such a recovery.

**Cost.** The epochs from a recovery on have format version 2, which clients of earlier releases refuse. A recovery plan of an earlier release cannot be continued.
A status grows by 1 byte, and by 17 after a recovery. Keeping those clients would need distinct views for each history, which only the planners' clocks could provide.

**Limits.** A verifier with only the old group file has the same inputs as if nothing had been recovered, and so has a replica that reaches no other member.

A second model tried to refute these limits, and could not: any fix needs an input that is newer than the recovery.

**Test.** `member_that_missed_a_recovery_stops_without_being_blamed`, `signatures_of_a_lost_epoch_are_invalid_in_the_recovered_epoch_of_that_number` and
`gives_each_recovery_its_own_signing_id`.
