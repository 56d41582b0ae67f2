# A view with `RAISE(IGNORE)` corrupts the digest

A model tester of the clients gave the lead. Messages created temporary triggers that read such a view. On real processes, a service was `diverged` after its next restart.

**Cause.** `RAISE(IGNORE)` skips the digest's triggers and keeps the row. The library searched for it only in the statements from the trigger's creation on.
A trigger also evaluates the views and the CHECK constraints that already exist.

**Fix.** Before a statement that contains the word `trigger`, the library searches all definitions other than triggers. On a match, the block hashes the tables of the message's triggers again.

**Cost.** That of the known issue on temporary triggers with `RAISE(IGNORE)`, only for such schemas.

**Test.** `test_digest_covers_a_row_whose_temporary_trigger_uses_an_object_with_raise_ignore`. On real processes, the restarted service is `current`.
