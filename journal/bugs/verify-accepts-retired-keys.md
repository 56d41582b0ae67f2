# `stockade verify` accepted what retired keys had forged

A model tester forged receipts and evidence with leaked retired keys. The command printed a warning and exited with 0, and Python's `verify_receipt` only set a field. Offline, such a document has the same bytes as a true one.
Both now fail, as they did for results. `--confirm` and `lookup_message` ask the current members.

**Cost.** True documents of that kind need the group too, including all evidence against a removed member. `verify_receipt(..., allow_unconfirmed=True)` checks only the signatures.

**Tests.** `refuses_evidence_that_a_removed_members_key_signs_later`, `confirms_no_receipt_that_a_quorum_of_retired_keys_has_forged`, `test_certificate_of_retired_keys_needs_confirmation_by_current_members`.
