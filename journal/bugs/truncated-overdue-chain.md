# A lane limit could make the leader blame an honest owner

Found by a model's review of the coded path. It was not shown on real processes.

**Cause.** Only the last signature of an overdue chain is verified. A lane limit truncated the chain, so the leader checked an
earlier signature, which a hostile relay may have spoiled, and blamed the owner.

**Fix.** A lane limit orders an overdue chain whole or not at all.

**Cost.** A limited lane can be one chain ahead of its share.

**Test.** `an_overdue_chain_is_not_truncated`.
