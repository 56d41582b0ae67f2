# A claim of low space to only some members replaced a correct leader

A model tester of epochs and leaders found it by reading, and the simulator confirmed it. With one correct member low on space, a hostile one sent its claim to the
voters only, which then enforced a limit that the leader did not apply. Sent to the leader only, it made the leader apply a limit that the voters did not expect.

**Cause.** Each member acted on its own count of claims.

**Fix.** Two further rounds in the inventory grade the state. A leader limits the lanes only once every correct voter expects it, and a voter enforces the limit
only once every correct leader applies it.

**Cost.** Two bytes per inventory, and two one-way delays before the enforcement.

**Still open.** `f` hostile members and one correct member that is low stop all admission. The others receive the same frames as if all `f + 1` were correct and low,
and then admitting would use up the reserves without which the group has no quorum. That argument covers every rule that relies on claims. Give the correct member space.

**Tests.** `correct_leader_stays_if_only_the_voters_get_a_claim_of_low_space` and `correct_leader_stays_if_it_alone_gets_a_claim_of_low_space`.
`admits_messages_while_only_one_correct_member_has_low_space` is expected to fail.
