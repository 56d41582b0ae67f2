# A member that missed every other member's key rotation never linked again

Found by a model tester of the transport. It reported `no_quorum` until a restart, although its group file was up to date.

**Cause.** A running replica got epoch proofs only over links, and a link needs the peer's current key.

**Fix.** A thread passes the group file's epochs to the replica when the file changes. They get the checks of a peer's proof.
Accepting a handshake with an unknown key, to fetch proofs, would have exposed the replica to anyone.

**Test.** `member_that_missed_the_key_rotation_of_all_others_follows_its_group_file`.
