# A refused submission masked a flood

**Cause.** The usage table remembered the heaviest submitter with the bytes that it had offered, and let them decay over 4 s. One refused message of 2 MB from a second
address therefore made a flood look light, so the flood got the precedence that was meant for light clients.

**Fix.** The table remembers who the heaviest submitter is, and reads its waiting bytes again for each comparison. A refusal releases them. Subtracting each refusal
instead would need a call on every path that answers a waiter. Waiting large messages now have a counter of their own; request bodies in transit counted as such before.

Test: `refused_submission_of_a_second_client_does_not_raise_the_precedence_of_a_flood`.
