# An overridden `lower()` stopped every service

Found by a model tester of the clients and services. A service replaced the SQL function `lower` with `str.lower`, and one caught constraint error failed its block for ever.

**Cause.** The library called `lower(NULL)` on the service's connection, while it searched the schema for `FAIL` and while it dropped temporary tables.

**Fix.** Both fold the case in Python.

**Test.** `test_overridden_lower_function_fails_no_block`.
