# A damaged closing block made a recovery drop every later block

Found by a model tester of the operator's tools, on real processes. With one flipped bit in that record on the only surviving disk, the plan kept 151 of 530 messages.

**Cause.** The rebuilding of damaged records skipped closing blocks, which also hold a certificate and the next epoch.

**Fix.** It takes the header, the certificate and the epoch from the stored epoch proof. As for any rebuilt block, a later certificate must cover it.

**Cost.** None.

**Test.** `rebuilds_a_damaged_closing_block_from_its_epoch_proof`.
