# Epochs were adopted whose members could not vote

Model testers of the core, of operations and of the protocol halted groups in five ways:

- Members ran for seconds without their volumes. Their rejoin requests were adopted after the intact disks had returned, which ended those disks' incarnations.
- Learners without signing state were added, and could not vote.
- A learner that had caught up and then stopped was added.
- A withdrawn learner blocked the next one, and could still join.
- A removal lowered the quorum, and so adopted a proposal that too few had approved.

**Cause.** Requests and approvals counted for as long as the log held them, whatever had changed since.

**Fix.** Rules version 2 has a `join` record for rejoins and learners. It states the signer's newest block time and its nonce, and ends after 15 s. An epoch adopts
only a request that was repeated with a block time after it became due, which an ended process cannot do. A request leaves only once its nonce is synced. A removal
cancels open proposals, and approved learners cancel an older proposal of others; replaying the approvals does not revive either.

**Cost.** A rejoin takes one more commit and up to 0.5 s. Operators repeat a proposal that a removal has overtaken. A process that ends between its
confirmation and the closing block still costs its member one more rejoin. That takes a second, or 5 s while another request awaits its confirmation.

**Tests.** `tests/governance/joins.rs`, `members_that_ran_without_their_disks_keep_voting_once_those_return`, `rejoin_request_waits_for_the_sync_of_its_nonce`,
`learner_without_signing_state_votes_in_the_epoch_that_adds_it`.
