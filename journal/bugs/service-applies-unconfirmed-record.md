# A service could apply an unconfirmed record at the start of the log

Found by a model that reviewed the transfer from one holder, and shown in a unit test only. A hostile holder could have falsified `entry_replicas`, and so the service's state and the members that it reports.

**Cause.** The applier refused only the unconfirmed records above the log's unconfirmed prefix. That prefix has the backfill from one holder, and a repaired first block.

**Fix.** It refuses every unconfirmed record, and continues once the record is confirmed or from a certified snapshot. The API reads only headers, summaries, messages and certificates, which the transfer verifies.

**Cost.** A service that needs such a block waits 3 s and then restores a snapshot, so it lacks the results of the skipped blocks. Without a snapshot of its state or a log from height 1, it stays `restoring` until `f + 1` holders run.

**Test.** `refuses_an_unconfirmed_record_at_the_start_of_the_log`.
