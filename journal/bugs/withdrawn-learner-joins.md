# A learner that was removed from the manifest still became a voter

A model tester of the operator's tools approved a new host, reverted the manifest and ran `fleet approve` again. Every host printed "The group matches the manifest".
When the withdrawn host started later, it fetched the log and became a voter.

**Cause.** `fleet approve` compared the manifest only with the newest epoch. The approved proposal stayed open, and a quorum could cancel it only by adopting another change.

**Fix.** Under rules version 2 a proposal may have no changes. Like any other, it replaces its proposer's open proposal, and its adoption cancels all others, so the
first proposer need not take part. `fleet approve` approves one if the group matches the manifest while a proposal with `f + 1` approvals adds or replaces a host.
It believes that only from its own replica. A model's review found that a hostile one could otherwise invent such a proposal, and so have the signer replace its own open proposal.

Simultaneous runs of `fleet approve` recognize each other's adoption by its epoch. That comparison missed the rotation of the leader order, and so reported a failure after a
leader change. It now allows the rotation.

**Cost.** A cancellation is one epoch change. `fleet approve` also votes to cancel a manual proposal of a host that the manifest lacks, which it would remove afterwards anyway.

**Tests.** `approve_cancels_a_learner_that_the_manifest_no_longer_lists`, `proposal_without_changes_cancels_approved_learners_without_their_proposer`,
`proposal_without_changes_has_no_effect_in_a_log_of_an_earlier_release`, `rotated_leader_order_is_an_equal_adoption_unless_the_changes_set_it`.
