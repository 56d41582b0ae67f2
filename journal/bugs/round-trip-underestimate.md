# Bug: a preempted thread measured a round trip below the path's

**Found by** CI on a loaded machine: `simultaneous_dials_end_in_one_link` failed now and then. With 14 copies and three busy loops on two cores,
4 of 232 runs measured 28 to 39.9 ms on a path of 40 ms. The lowest sample is the pacer's base for eight seconds, so the difference looked like a queue.

**Cause.** Two ways dated a packet before its arrival. A read took the monotonic clock before the wall clock, from which it computes the age
of the kernel's timestamp. And QUIC got the time at the start of the read pass, also for packets that arrived during the pass.

**Fix.** The wall clock is read first, and QUIC gets the later of the two times. A preemption now only lengthens a sample, which the minimum discards.

**Test.** The same test, with the same limit. Under the same load, 0 of 673 runs failed.
