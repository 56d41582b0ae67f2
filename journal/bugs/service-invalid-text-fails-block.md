# TEXT that is not UTF-8 stopped every `stockade-service`

Found by a model tester of services. `json_extract` of half a surrogate pair failed its block at every member, for good.

**Cause.** The digest's triggers passed columns to Python, which decodes TEXT strictly and ends it at a NUL.

**Fix.** TEXT crosses as bytes. Snapshots write invalid bytes as surrogate escapes, so valid text has its former encoding.

**Test.** `test_every_value_survives_a_snapshot`.
