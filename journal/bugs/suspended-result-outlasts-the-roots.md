# A right result stays suspended after the others have pruned its root

**Found by** the developers, who had listed it as a known issue.

**Cause.** A member confirmed a suspended result only by the others' roots of single blocks, although they keep the window's statement for ever.

**Fix.** It asks about the whole window, and a member that keeps an equal statement confirms all of it. That costs nothing.

**What remains.** A window with a wrong result stays suspended, because the statement does not show which one it is.

**Test.** `suspended_results_are_confirmed_by_the_statements_of_members_that_have_pruned_their_roots`.
