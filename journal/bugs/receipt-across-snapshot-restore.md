# Submissions that waited during a snapshot restore got wrong answers

A model's review raised the first case, and a model developer found the second.

1. A message was delivered in a block without a certificate, and the replica then restored a snapshot. The next certificate
   answered the submission with a receipt whose summaries had a gap, which no verifier accepts.
2. A lookup said `pending` for an admitted message, although a block that the restore had skipped could hold it.

**Cause.** `Waiters` assumed that delivered heights are consecutive.

**Fix.** At a gap, the waiters of uncertified blocks get `outcome_unknown`, and no earlier admission counts as evidence
that pruned blocks lack a message. The other waiters keep waiting for their receipts.

**Cost.** Such a lookup gets `pruned`. The first delivery after a start counts as a gap too.

**Other state, by reading.** Cached trees and remembered expiries describe final blocks. The API's head only rises. The read barrier
replaces skipped batches, the result log allows gaps, and own lanes compare their messages with the restored deduplication table.
A lookup reads the admission before its barrier, so one that is still waiting at the gap uses the earlier value. That takes a
replica that counts as caught up until the first delivery after a restore, and was not reproduced.

**Tests.** `uncertified_block_below_a_restored_snapshot_yields_no_receipt` and
`admitted_message_is_not_pending_if_a_restored_snapshot_may_cover_it` fail without the fix. They use the API server and storage with
a mock protocol. The second case also showed on four processes, with `retention_s = 1` and 64 blocks per snapshot: a member whose incoming
packets were dropped for 5 s said `pending` of a message that another had confirmed. It now says `pruned`. The first case was not run on processes.
