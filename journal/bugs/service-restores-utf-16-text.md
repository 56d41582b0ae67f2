# A service with `PRAGMA encoding = 'UTF-16'` restored other text

**Symptom.** A model tester restored a snapshot of a UTF-16 database. `'abcd'` came back with a NUL after each letter, and a changed object failed the restore.
An undone block goes through a restore, so it damaged the service's own database too. The random test with that encoding had restored only an empty state.

**Cause.** Snapshots have the stored bytes of a text, but `CAST(? AS TEXT)` reads a bound BLOB as UTF-8. The digest's lookup already avoided that with `substr`.

**Fix.** Both use `format_text_cast`, and the record is decoded with the database's encoding. Snapshots and digests keep their bytes.

A database with another encoding now reads the same bytes as other characters, with an equal digest. So an edit of the pragma is refused, which never reached an existing database anyway.
The members also compare it as part of `runtime_version`, with the other pragmas that change answers: `case_sensitive_like` on one member had changed its queries unnoticed.
Refusing an edit of those was rejected, since they have always applied at every start, and no message can set them.

**Tests.** `test_restore_and_undone_block_keep_text_in_every_encoding`, `test_edited_encoding_is_refused`, `test_runtime_covers_the_pragmas_that_change_answers`.
