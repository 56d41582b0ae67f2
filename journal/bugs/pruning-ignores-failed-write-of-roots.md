# One failed write let a member prune results without keeping their roots

Found by a model tester in a design review, by reading.

**Cause.** The height of the kept roots advanced before their write, and an unreadable file of roots read as empty and was deleted.

**Fix.** The height advances after the write. A failure delays the pruning unless space is low, and an unreadable file fails the read.

**Test.** `member_prunes_no_result_whose_root_it_cannot_keep`.
