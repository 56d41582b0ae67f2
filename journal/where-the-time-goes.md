# Where the time goes

## Questions for real hosts

One machine with 32 cores cannot answer these. Its packets cost a few microseconds, its cores are equal, and one group of 40 with its emulator fills it.

1. On 50 one-core hosts: which step of a block exceeds its limit, on which hosts, and do their CPUs compute, send or wait? Do the new rules replace honest leaders there?
2. On 1,000 hosts: the same for all 60 groups. The slowest of 1,000 hosts decide the fleet's p99, and 100 hosts have hidden a fault before.
