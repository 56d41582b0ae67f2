# `drain` said safe although the others lacked a link or their services

Found by a model tester of the operator's tools. With one broken link the group stopped after the drained member did. With services that
need 20 s to start, a rolling restart left no member that admitted messages.

**Cause.** A replica knew only its own links, and nothing about the others' services.

**Fix.** Members send a draining replica the set of members that they hear, and whether their service is down. It counts a member only
with links to a quorum of the counted ones, and with a current service unless its own is down too. The claim is a frame of its own, since
a status shares its packets with slices.

**Test.** `drain_is_not_safe_while_the_others_lack_a_link` and `drain_is_not_safe_while_the_others_lack_their_services`.
