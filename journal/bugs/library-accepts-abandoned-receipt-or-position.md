# The libraries accepted an abandoned receipt, page or position

A model tester found three gaps in the check that no unknown recovery has abandoned a block. Each needs a hostile member and a group file from before a lossy recovery.

| Symptom | Cause | Fix |
|---|---|---|
| A resubmitted message counted as saved, and was in no log | Submissions had no check | They have the reads' check |
| A client with a clock over 2 s behind read abandoned messages | The local clock decided whether a block is recent | A [calibrated block clock](../block-clock.md), which also states the costs |
| A new subscription failed with `HistoryReplaced`, although it had returned nothing | An empty page set its position without the check | A page that moves the position is checked |

**Tests.** `abandoned_block_is_neither_a_receipt_nor_read_nor_a_position_at_any_clock_offset`, `timely_receipts_of_new_messages_need_no_epoch_check`, and on processes `test_abandoned_history.py`.
