# The simulated operator never finished a key rotation

A sweep of `c683a2b` halted on seeds 3231, 6071, 7370 and 11553, and a model traced them. In each, a key was rotated while `f` other members
were faulty. The host with the retired key stayed an observer without links, and no host with the new key started.

**Cause.** The simulator's model of the disk. Its operator starts the new key only after another correct member has synced the closing block
(`simulated-rekey.md`), and its disk synced only on the replica's request. A replica requests a sync only before it sends a signature. The new
epoch had no quorum without the new key, so if its leader proposed nothing, no member signed, and the operator waited forever. The real log's
writer syncs a final block within a second without a request (`copies_the_blocks_of_a_writer_that_requests_no_sync`).

**Fix.** While the operator waits, each running correct member syncs its closing block after a second. A crash, a pause or an outstanding sync
prevents that. The operator's condition and the checkers are unchanged, and a power loss can still drop every other unsynced block.
The four seeds pass on `c683a2b` with only this change.

**Cost.** None; the product is unchanged.

**Test.** `resumes_after_a_key_rotation_while_f_other_members_are_down`.
