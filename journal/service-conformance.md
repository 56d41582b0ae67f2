# A conformance check for gRPC services

**Problem.** A replica that is killed during `ApplyBlock` sends the block again. A service that does not check the height then applies it twice.

| Option | Result |
|---|---|
| Wait until the earlier call ends | A cancelled and a running call report the same height, so a conforming service would halt after an ordinary kill |
| Let the replica send a duplicate at each start | It corrupts the real state of exactly the services that it detects |
| **Check a scratch instance** | Chosen. The rule stays the service's duty, and its author can test it |

`stockade-service-check` is in the Python package, which already has the messages and a gRPC library. It refuses an instance with a height or a group.

A duplicate in sequence is not enough: a service can check the height outside its lock. So 20 blocks are each sent in four concurrent calls. That finds a race only if it occurs.
The first idea for determinism was to restore an earlier snapshot into the same instance. The contract never asks for that, so the check takes a second instance.

The tests have 14 defective services, and each fails exactly its check. The ledger and the word count pass as real processes. Atomicity across a crash is not checked.
