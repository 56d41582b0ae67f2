# The evidence report grew with the age of the group

A model tester of the clients and the API saw it in the code.

**Cause.** Each document repeated all earlier epoch proofs, and the report is built before it is charged.

**Fix.** The documents of one report share 1 MB of proofs. The others have none, and verify with a current group file.

**Test.** `report_does_not_repeat_a_long_epoch_chain_in_every_document`.
