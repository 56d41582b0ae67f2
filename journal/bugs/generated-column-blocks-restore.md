# A generated column made every later snapshot impossible to restore

A model tester found it on real processes. A table had a row that is not JSON, and a message ran `ALTER TABLE documents ADD COLUMN kind AS (json_extract(body, '$.kind'))`.
The snapshots were confirmed and the log was pruned. A reset service then stayed `failing` with "malformed JSON".

**Cause.** `ADD COLUMN` evaluates nothing for the existing rows, but the restore's `INSERT` does. Nothing checked that a snapshot could be restored.

**Fix.** If a table refuses a row, `Restorer` removes its `NOT NULL` constraints and the virtual expressions that no stored column needs, ignores `CHECK`, and puts the text back after the last row.
This also restores such snapshots of 0b23896e. The [restore check](../restore-check.md) fails any snapshot for which it does not suffice.

**Siblings.**
- `abs` of the smallest integer, `date('now')`, `NOT NULL DEFAULT (-NULL)`, and a `CHECK` whose double-quoted string a later column captures.
- With `ON CONFLICT IGNORE`, the restore silently dropped such a row. It now inserts with `OR ABORT`.
- Adding `TEXT DEFAULT TRUE` to such a table failed the block for good, because the library's own `UPDATE` evaluated the column. The rows now keep their integers.

**Cost.** That of the check.

**Tests.** `test_restore_keeps_a_row_for_which_an_added_column_fails` and its neighbors, and `test_restore_model.py`.
