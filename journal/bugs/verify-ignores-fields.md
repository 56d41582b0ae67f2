# `stockade verify` accepted fields that contradict the receipt

A model tester of the clients saw it in the code.

**Cause.** The command printed `epoch`, `timestamp_ms` and `signature_count`, but did not compare them with the document's.

**Fix.** It compares them.

**Test.** `commands_submit_read_and_verify_a_message`.
