# Open: the kernel can refuse the listen filter of a large group

Found by a model tester of the fixes, on real processes: 128 members without routes, junk on the peer port, and `net.core.optmem_max` = 20480. Groups of 40, 64 and 100 members pass, as does a limit of 131072.

**Cause.** The filter has 7 instructions per member, and 11 per connection on the listen socket. After one refusal the replica shares one quota among all sources until it restarts.

**Not fixed.** A fallback to the tags alone was considered and not built. Reads are not limited while a filter is in use, so a hostile member could then exceed its quota from its own address.
A shorter IPv4 comparison would leave IPv6 unchanged.

**Test.** `attaches_the_filter_of_the_largest_group` is expected to fail. It exceeds the instruction limit, since lowering `optmem_max` needs root.
