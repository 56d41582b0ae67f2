# `recovery plan` selected a truncated or damaged backup beside a complete one

Found by a model tester of backups and recovery. The plan took a backup with 553 messages over one with 5,637, and copied a flipped bit to every empty disk.

**Cause.** Only the certified height was compared.

**Fix.** If another backup has blocks or a snapshot that the longest lacks, `plan` writes a merged backup. A first fix selected the complete backup and carried the newer
blocks in the plan. They lost their certificates there, and a model tester of the operator tools showed that no member could then fetch more than 1,024 of them.

**Cost.** `plan` verifies every backup, and may need the space of one more.

**Test.** The three tests in `crates/stockade-recovery/src/tests/merges.rs`.
