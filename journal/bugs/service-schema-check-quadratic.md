# A schema change took quadratic time in `stockade-service`

Found by a model tester of the clients and services. With 300 tables and triggers, one block took 9 s, and every service was `down`.

**Cause.** The search for recursive triggers copied the whole schema once per trigger.

**Fix.** It copies the schema once, and adds one trigger at a time.

**Test.** `test_schema_change_copies_the_schema_once_for_all_triggers`.
