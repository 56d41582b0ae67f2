# The kernel refused the listen filter of a large group

Found by a model tester of the fixes, on real processes: 128 members without routes, junk on the peer port, and `net.core.optmem_max` = 20480. Groups of 40, 64 and 100 members passed, as did a limit of 131072.

**Cause.** The filter had 7 instructions per member, and 11 per connection on the listen socket. During a replacement the kernel also counts both programs. After one refusal the replica shares one quota among all sources until it restarts.

**Fix.** The filter hashes the source address once, with random factors, and compares one word per connection. The quotas use the same hash, so a colliding source is charged to the member as which the kernel admitted it.
A refused replacement is repeated without the earlier program.

**Cost.** About 50 more instructions per packet while a filter is attached. One source in 2³¹ shares a given connection's quota. Between the two programs of a repeated replacement, the socket admits every packet.

**Test.** `attaches_the_filter_of_the_largest_group`. It also passes in a network namespace with the limit of 20480.
