# A default of another type in a STRICT table made snapshots unrestorable

Found by a model tester of the recent fixes. After `ADD COLUMN data BLOB NOT NULL DEFAULT ''`, a reset service stayed `failing`.

**Cause.** SQLite does not check the type of the default. Earlier rows read the text, which no `INSERT` stores in that column.

**Fix.** A restore that meets such a value gives the column the type `ANY` until all rows are inserted, as for the integer of a boolean default.

**Cost.** Such a restore creates the indexes after the rows.

**Test.** `test_restore_keeps_the_default_of_an_added_column_whatever_its_type`. The tester's case passes on real processes.
