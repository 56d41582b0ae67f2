# A lane whose batches do not reach the leader was held at the overdue rate

Found by a sweep of 20,000 simulator seeds, in seed 9138: a message had no receipt 30 s after the heal.

**Cause.** The leader ran as twins, and one honest member was linked only to the twin that did not lead. A cut link to an honest leader has the same effect.
The member's batches reached the leader only as overdue chains: 60 kB about every 1.2 s, since a chain was shown only on a block and the leader was idle.
The member had admitted a burst of 1.5 MB before it had measured that rate, and the message waited behind it.

**Fix.** Once the leader has ordered a chain and nothing beyond it, the owner shows chains without waiting for a block. It also sends each other member one
further batch per 800 ms, which that member forwards like a fragment and the leader verifies. A forwarded batch starts no suspicion, so `f` members
gain nothing against an honest leader. It ends when the leader orders a batch that it was not handed, or is linked and claims contention.
Seed 9138 passes. With seven real processes and a cut link, a burst of 1.2 MB is saved in 4.6 s, against 19.6 s under `66b9789`.

A first version told a forwarded batch from a chain by its sequence. A relay that had seen a newer proposal took it for a chain and dropped it, so the frame now marks it.

**Cost.** Hostile owners together can make each member forward another 100 kB/s to the leader. An affected owner sends up to twice its overdue traffic.

**Tests.** `saves_a_burst_within_10_seconds_although_the_leader_drops_the_batches_of_its_lane` and
`relays_a_backlog_beside_f_silent_relays_only_until_the_link_to_the_leader_returns`.

## Open: the leader also drops forwarded batches

A forwarded batch has one witness, and one accuser cannot replace a leader. A higher rate of chains, which have all members as witnesses, was built and not kept.
With a full chain per 200 ms, the burst takes 7 s instead of 21 with 4 and with 13 members, which is within the test's limit. A leader that also claims contention
stretches it to 37 and 45 s, against 57 and 54 s now. So a hostile leader loses little, while `f` hostile owners could send every member four times as many chains under an honest one. The expected failure is
`saves_a_burst_within_10_seconds_although_the_leader_also_drops_forwarded_batches`.
