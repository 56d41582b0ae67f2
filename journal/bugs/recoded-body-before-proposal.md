# A starved member discarded a recoded body that overtook its proposal

Found by a model developer that ran the simulator's tests with other seeds. `starved_member_needs_no_request_and_waits_no_round_trip` failed in 2 of 60.
The member requested a body that it had already decoded, and its messages took 430 instead of 260 ms.

**Cause.** Proposals are relayed on a stream, and recoded slices as datagrams. A recoded body has no signature, and was dropped if its proposal was unknown.

**Fix.** It waits among the four early bodies, which are handled again after each proposal. The test then passes with all 60 seeds.

**Cost.** None in the memory bound. Such a body can displace one of the next view, which is then requested.

**Test.** `starved_member_keeps_a_recoded_body_that_arrives_before_its_proposal`.

## Two other tests that depend on their seed

Neither shows a bug, and both are deterministic, so they are unchanged.

- `members_relay_a_large_chain_one_after_another` fails in 5 of 60 seeds. It expects one relay within 120 ms, but the second is due after 112 ms and leaves with
  its member's next tick. In each of those seeds the five relays leave in order, and none before it is due.
- `replaces_a_silent_leader_five_delays_after_the_timeout` fails in 1 of 60, with exactly 500 ms. In all 305 view changes, the time from the leader's last frame is
  501 to 507 ms. The test measures from the pause, which in that seed follows a frame by 6 ms.
