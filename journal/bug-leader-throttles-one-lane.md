# A hostile leader holds one member's lane at the overdue rate

Found by a sweep of 20,000 simulator seeds, in one of them: a message had no receipt 30 s after the heal. **Open.**

**Cause.** The leader ran as twins, and one honest member was linked only to the twin that did not lead. Its batches reached the leader only as overdue chains through
the other members: 60 kB about every 1.2 s. The member had admitted a burst of 1.5 MB before it had measured that rate, and the message waited behind it.
The lane advanced throughout. The leader ordered every chain that it was handed, so the member was its only accuser.

**Why it is not fixed.** Neither change below was built.

- One accuser cannot replace a leader, since `f` hostile members could then replace an honest one.
- A higher overdue rate lets `f` hostile owners send that rate to every member, and through each of them to an honest leader.

A client that retries at another replica gets its receipt there.

**Tests.** `saves_a_burst_within_10_seconds_although_the_leader_drops_the_batches_of_its_lane` is expected to fail.
`saves_a_burst_within_10_seconds_under_an_honest_leader` is its control.
