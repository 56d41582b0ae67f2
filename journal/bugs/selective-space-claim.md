# A claim of low space to only some members replaced a correct leader

A model tester of epochs and leaders found it by reading, and the simulator confirmed it. With one correct member low on space, a hostile one sent its claim to the
voters only, which then enforced a limit that the leader did not apply. Sent to the leader only, it made the leader apply a limit that the voters did not expect.

**Cause.** Each member acted on its own count of claims.

**Fix.** Two further rounds in the inventory grade the state. A leader limits the lanes only once every correct voter expects it, and a voter enforces the limit
only once every correct leader applies it.

**Cost.** Two bytes per inventory, and two one-way delays before the enforcement.

**Still open.** `f` hostile members and one correct member that is low stop all admission. The others receive the same frames as if all `f + 1` were correct and low,
and then admitting would use up the reserves without which the group has no quorum. That argument covers every rule that relies on claims. Give the correct member space.

No other rule helps. In the test, hosts 2 and 3 send exactly what correct members with low space send, and host 3 could really fill its disk, so no proof of space tells the cases apart.
Even a group that knew of the lie could not keep its throughput. Each admitted byte uses host 2's finite reserve, and host 3 can then go silent, which leaves two voters of four.
Admitting would postpone the refusals by the reserve, about 4 minutes at 2 MB/s, and then also end reads, snapshots and membership changes.

**Filler still uses the reserves,** at 8 KiB/s per lane: with 13 hostile members, for about half an hour. No code was changed, for these reasons.

- A prototype that refused large messages passed the test. The main lane still carried 10 kB/s of filler, and a record of 60 KiB uses the same space in either lane.
- Refusing records too would refuse the rejoin of a member that got a larger disk. Hostile members can sign valid proposals without end, and correct members relay them.
  So the use of space cannot be zero while the log accepts every valid record.
- A lower rate would block correct lanes: hostile members can make them relay one record per second, charged 16 KiB, and read barriers queue behind those.
- A lower rate of stored bytes instead of charges, with fewer blocks, was computed to last about three hours under a correct leader. It was not built.

`filler_uses_no_space_while_f_plus_one_members_have_low_space` is expected to fail.

A second model tried to refute the argument about the claim, and could not: the hostile member can really fill its disk, and `f + 1` full disks leave no quorum. The filler's case is open, and not impossible to improve.

A third model built one rule for each case, and kept neither:

- Requiring a quorum of claims passes both tests of false claims. With `f + 1` correct members low, the group then orders 15 MB of filler in 5 s instead of under 0.2, which fails both tests of the limit.
- Ordering no client message from a limited lane passes the test of filler. A lane is a hash chain, so one admitted message then blocks every later record of its owner. With seven members whose batches
  were delayed for 2 s as the space became low, six of seven admitted messages stayed unsaved, and an approved change had not taken effect after 60 s. The present code saves all and applies it.

**Tests.** `correct_leader_stays_if_only_the_voters_get_a_claim_of_low_space` and `correct_leader_stays_if_it_alone_gets_a_claim_of_low_space`.
`admits_messages_while_only_one_correct_member_has_low_space` and `saves_messages_beside_one_low_disk_and_f_false_claims_of_low_space` are expected to fail.

**Later.** `filler_uses_no_space_while_f_plus_one_members_have_low_space` and `admits_messages_while_only_one_correct_member_has_low_space` and `saves_messages_beside_one_low_disk_and_f_false_claims_of_low_space` have been renamed or replaced. The [known issues](../../docs/known-issues.md) list what is still open.
