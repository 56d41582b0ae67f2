# A block was not verified again when its confirmation revealed retired keys

A model tester found this by reading. A client with an outdated group file verified a block under the old keys, and then learned of their retirement from the epoch check for that block.
Only a recovery made it verify again, and its cache would have skipped the check of retired keys. It could thus return a block that retired keys had certified.
Both libraries now verify again after any new epoch, and drop the cached certificates that it may affect. That costs one repeated call per epoch change.

**Test.** `block_is_verified_again_if_its_confirmation_reveals_retired_keys`, `test_block_is_verified_again_if_its_confirmation_reveals_retired_keys`.
