# One full host collapsed the groups that needed it

Found by a model developer on 500 hosts. A host with 52% of steal time caused 46,349 unsaved messages, and one group had no receipt for 13 s.

**Cause.** The leader's only reaction was a longer interval. Guaranteed load was ordered regardless, in bodies that travel on streams, so the host's queue grew to seconds.

**Fix.** The pace follows a standing queue, the stretch and the bodies are bounded, and the ordered rate follows the commit time. [The design](../following-a-full-host.md) has the figures and what remains.
An overloaded host also sends no recoded slices.

**Cost.** While the pace exceeds 120 ms, the median is 50 to 100 ms higher. The group refuses some load that a longer queue would have held.
While the hosts set the pace, a hostile leader that makes most blocks late lowers the rate that members check.

**Test.** `admission_follows_a_needed_host_that_cannot_carry_the_load`.
