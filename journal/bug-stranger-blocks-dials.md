# Open: a stranger's flood blocks dials from unadvertised addresses

Found by a model helper, and shown in the transport's tests. Members at their advertised addresses, and existing links, have their own sockets and are not affected.

**Cause.** All other sources share the listen socket's queue and quota.

**Attempt.** A source that had sent 32 packets got a connected socket that was never read, up to 32 such sockets. That passed
`flood_from_a_stranger_does_not_block_a_dial_from_an_unadvertised_address`. The same flood from 200 source ports blocked the dials as before, so it was not kept.

**Not tried.** A socket filter could admit only packets with a tag derived from two members' keys. Every packet that the listen socket receives would need one,
including those of links that have no socket of their own.
