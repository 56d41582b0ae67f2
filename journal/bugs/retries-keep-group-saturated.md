# Retries of large messages kept a group saturated

A model developer found it in the simulator. After a partition of 10 s at half of the capacity, latency never returned to normal.

**Cause.** A client retries at another replica after 1 s. Each replica sealed its copy at once, up to a window of 2.3 MB, and a sealed
copy must be ordered. So a queue of over 1 s multiplied the load, which sustained the queue.

**Fix.** A replica drops an unsealed large message once another lane has saved it. That alone changed nothing, because few are unsealed. So for 5 s
after it sees such a copy, it also keeps only twice the bytes in transit, and one message, sealed but not proposed.
The backlog now drains in about 20 s at half of the capacity with 4, 7 and 13 members, and in about 45 s at 70% with 4.

**Cost.** None without copies. With them, the rate of a bulk lane can only double about every 2 s.

Every bulk lane is [now sealed that way](../deferred-sealing.md), with or without copies.

**Tests.** `retries.rs` in the simulator. It was never seen on real processes.
