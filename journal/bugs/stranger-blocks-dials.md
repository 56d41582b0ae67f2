# A stranger's flood blocked dials from unadvertised addresses

Found by a model developer, and shown in the transport's tests. Members at their advertised addresses, and existing links, have their own sockets and were not affected.

**Cause.** All other sources shared the listen socket's queue and quota, one quota of handshakes, and one handshake slot per member.

**First attempt.** A source that had sent 32 packets got a connected socket that was never read. A flood from 200 source ports blocked the dials as before.

**Fix.** A dial's first connection id has a tag that only the two members can compute. Tagged packets, and those from the address of a tagged handshake, have their member's
own quotas, and an untagged dial cannot displace that handshake. While a quota of the listen socket is exhausted, a socket filter drops its packets before the queue.
Without a flood no filter is attached, so a dial with a wrong key or another wire version is diagnosed as before.

On real processes under a flood from 200 ports, such a member was ready after 0.3 s in three runs. Before, it did not become ready.

**Cost.** Each member can have 256 kB/s and two handshakes per second more processed. An exhausted source pauses for at least 0.5 s instead of 25 ms, and when it resumes, its flood
can fill the queue for one tick. If the kernel refuses the filter, the replica warns and shares the socket as before. An observer of a member's path can copy its tag, and block
that member's dials, as it could with a forged source address.

**Tests.** `flood_from_a_stranger_does_not_block_a_dial_from_an_unadvertised_address`, the two after it in `connection.rs`, and those of `listen_filter.rs`.
