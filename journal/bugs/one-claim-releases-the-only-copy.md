# One member's claim released the only copy

Found by a model reviewer. `drain --discard-disk` and `member propose` believed a single member that stated an archive's blocks without having them.

**Cause.** Each statement was subtracted from the replica's blocks unverified.

**Fix.** A statement that `f + 1` members do not share counts only if its member supplies the first and 63 random ones of those blocks, with valid proofs.

| Option | Why not |
|---|---|
| Require `f + 1` statements | No disk of a group with two archives could be replaced |
| Require the operator to name the trusted archive | Every signer and script would need it, and a mistaken name has the same effect |
| Read every block | It takes as long as the copy itself, and still shows nothing about the next minute. It was added later; see below |

## The sample missed small gaps, and refused slow proofs

A copy that lacked one of 2,000 blocks passed with a probability of 97%. And a true copy was refused if the [proof of a block](long-pruned-epoch-is-unverifiable.md) took over 15 s.

**Fix.** After the sample, the member supplies every such block in one stream. The 15 s restart with each block, and with each verified range of a proof. `drain` names the members whose copies it has read.
The sample still suffices for a change with a learner, which fetches the blocks itself, and for a departing member that does not answer: each signer of a dead machine's replacement would otherwise read a whole archive, and no refusal brings that disk back.

**What remains.** A hostile member can pass by storing the blocks, or by relaying them from the real archive, and delete them later. A member that keeps them and one that will delete them give the same answers, so no check of one member excludes that.

**Cost.** With at most `f` other archives, `drain --discard-disk` reads the whole archive once, beyond its `--timeout-s`. So does each signer of a running archive's removal without a learner.

**Tests.** `claim_of_one_hostile_member_does_not_release_the_only_archive`, `copy_that_lacks_one_block_does_not_release_the_only_archive` and `proof_may_exceed_the_timeout_while_it_advances`.
