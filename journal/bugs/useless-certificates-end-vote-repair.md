# Useless answers ended the repair of votes

Found by a model tester. The nearest member answered each request for a certificate with an empty one. With one other member down and one failed link, the group saved nothing until the link returned.

**Cause.** Any certificate counted as an answer, so the same member was asked again.

**Fix.** Only a certificate that raises a height counts. Every other member that shows the certificate is asked before that one is asked again.

**Cost.** A correct member whose answer arrives after the votes also loses its turn, so the next request can go to a more distant one.

**Test.** `useless_answers_of_the_nearest_member_do_not_end_the_repair_of_votes`.
