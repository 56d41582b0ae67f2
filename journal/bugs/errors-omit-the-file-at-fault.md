# Several messages did not name their cause

Found by a model tester. A client key that did not match its certificate made `doctor` say UNREACHABLE. `init` printed commands that fail for a path with a space. A backup without blocks had "blocks 1 to 0" of 1970, and a diverged service was told of a snapshot that it had never restored. Behind nginx a dead replica was an "invalid compression flag", an unconfirmed record was called damaged, and `subscribe --results` omitted an oversized result without a word.

**Cause.** The TLS library read the files only for a connection, whose failure was attributed to the replica. The other texts assumed the usual case.

**Fix.** The command checks the authority, the certificate and the key when it reads them, and names the option and the file. The texts cover the other cases.

**Test.** `doctor_names_a_client_key_that_does_not_match_its_certificate`, `init_quotes_a_path_with_a_space_in_its_commands`, `test_status_names_the_proxy_error_of_a_dead_replica`. The other texts have no test.

**Cost.** None.
