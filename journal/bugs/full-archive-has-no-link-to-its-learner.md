# An archive with a full disk had no link to its learner

Found by a model tester. The promotion waited for up to twice `retention_s`.

**Cause.** A member learned of a learner only from the block with its approval, and a full disk delivers no block.

**Fix.** While a peer states that its space is low, members state the approved learners in their inventories. That peer links with those that `f + 1` members of its epoch state.

**Cost.** A field of the inventory. It does not help if the epoch has changed since the disk filled.

**Test.** `learner_replaces_an_archive_whose_disk_was_full_before_its_approval`, which fails with `full_archive_ignores_stated_learners` planted.
