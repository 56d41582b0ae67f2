# `recovery sign` refused a disk with a bad sector

Found by a model tester of earlier fixes, on real processes with `EIO`. The disk had to be moved away, which turned `Lost: no message with a receipt` into `May be lost`.

**Cause.** The offline commands failed after any read error, although storage opens beside a bad sector only if the signing state and the blocks with its votes are readable.

**Fix.** `sign` treats such a sector as damage. `apply` moves a log in which it meets one to `replaced-log-N`, so no hidden record returns if the sector becomes readable.
Both still refuse a disk on which no replica starts, and one whose log has no readable block or needs a snapshot to replay, since an import refuses those.

**Cost.** That member needs room for a second log.

**Test.** `disk_with_a_bad_sector_signs_as_intact_and_votes_after_the_recovery`, on real processes with `EIO`.
