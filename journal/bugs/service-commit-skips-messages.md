# A commit or rollback inside `stockade-service` skipped messages, or stopped the service

Found by model testers of publicly known failures and of the clients. After one `executescript`, every member skipped 200 saved
deposits. A conflict on an `ON CONFLICT ROLLBACK` constraint failed its block for good.

**Cause.** The service's code could end the block's transaction, which already held the new height.

**Fix.** SQLite's authorizer turns the service's `BEGIN` and `COMMIT` into no-ops, and refuses `ROLLBACK`. No statement runs once
SQLite has rolled back. If a constraint did that, the message is rejected and the block starts again without it; any other cause,
such as a full disk, fails the block. Committing per message was not chosen, because the contract needs a whole block or none.

**Cost.** A block with `k` such conflicts applies its accepted messages up to `k + 1` times.

**Test.** `test_commit_of_a_service_does_not_end_the_block` and `test_rollback_conflict_rejects_only_its_message`.
