# Admitted messages timed out instead of getting `busy`

Found by a model tester's record check, and on one-core hosts. Without any fault, up to 46 of 52 admitted large messages ended as `outcome_unknown`. While the quorum needed a host that was far behind, so did the small messages of 2 to 5 s.

**Cause.** A replica signed what it admitted at once, and a signed message cannot be refused.

**Fix.** [A replica signs only what is being ordered](../deferred-sealing.md), and refuses the rest after 4 s.

**Cost.** Bursts of large messages get more `busy`: of 42 MB at once at all seven members, 15 MB are saved instead of all. A burst of 6 MB at one member takes 1.6 s instead of 1.2 s.
A stall of over 4.5 s refuses messages that used to wait, and the libraries retry them.

**Tests.** `deferral.rs` and the two tests of simultaneous bursts in the simulator; `withdrawal_refuses_the_admitted_copies_of_a_message_but_not_one_that_is_saved_later`.
