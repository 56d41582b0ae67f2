# One member's claim released the only copy

Found by a model reviewer. `drain --discard-disk` and `member propose` believed a single member that stated an archive's blocks without having them.

**Cause.** Each statement was subtracted from the replica's blocks unverified.

**Fix.** A statement that `f + 1` members do not share counts only if its member supplies the first and 63 random ones of those blocks, with valid proofs.

| Option | Why not |
|---|---|
| Require `f + 1` statements | No disk of a group with two archives could be replaced |
| Require the operator to name the trusted archive | Every signer and script would need it, and a mistaken name has the same effect |
| Read every block | It takes as long as the copy itself, and still shows nothing about the next minute |

**What remains.** A hostile member can pass by storing the blocks, or by fetching each sample from the real archive, and delete them later. No check of one member excludes that.

**Cost.** Up to 64 block reads per such member and round. Each needs a proof within 15 s, so the command also refuses a true copy whose [proofs take longer](long-pruned-epoch-is-unverifiable.md) after most keys were replaced.

**Test.** `claim_of_one_hostile_member_does_not_release_the_only_archive`.
