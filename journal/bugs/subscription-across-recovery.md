# A subscription skipped messages after a recovery with loss

Found by a model tester of recovery. Both clients skipped about 300 messages that were saved after the recovery, without an error.

**Cause.** A subscription kept only its next index, and the recovered log reuses the lost indexes. The clients also kept the lost
blocks as verified.

**Fix.** A subscription keeps the block of its last message. After a recovery it fails with `HistoryReplaced` unless a quorum has that
block. A first fix compared only the closing header, and a model tester of the clients showed that a recovery can replace older blocks
too. Python's `wait_for_result` checks a receipt in the same way. A subscription that is created after the recovery has only the
caller's index, and cannot detect the loss.

**Test.** `recoveries.rs` in the Rust client, and `test_recovery.py`.
