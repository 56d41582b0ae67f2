# Read barriers without blocks

## Problem

Each negative answer waited for a block with a new own batch. One client that polled an idle log raised it from 1 to 25 blocks a second, or 3.3 GB a day on an archive.

## Options

| Option | Outcome |
|---|---|
| One barrier a second in an idle log | An earlier prototype. It delays every query by up to 1 s |
| A burst of barriers, and then that limit | Not built. A service with many queries and few writes would fall from about 20 sequential queries a second to one |
| Use the echoes of statuses | Not built. A status has no space for a voted height, and comes only with the next heartbeat |
| Ask a quorum for its highest voted height (chosen) | One round trip and no block |

## Argument

A receipt that exists before the request has a certificate, whose signers share a correct member with the quorum that answers. That member voted before it answered, so it states at least that height,
and the barrier waits until the replica has delivered it. A vote of an earlier process could be forgotten with its disk. So a member answers only after the delivery of a batch that its current process
has sealed: that block was proposed after those votes, and so follows every final block among them. Answers count only within one epoch, and none comes from a member that has signed a pending recovery.

This trusts a quorum's claims, where the batch trusted only a certificate. Both fail with `f + 1` faulty members, and a second process with a member's key counts as one.

A round that has not passed within two round trips and two block intervals falls back to the batch, so hostile members can cost no more than before. Under load, and with low disk space, the batch is used at once.

## Result

In simulation, with seven members of which two have crashed and round trips of 100 ms, the median barrier takes under 130 ms. Barriers every 10 ms at every member cause at most 40 blocks in 10 s, the test's limit.
The simulator now checks every barrier's height against the certificates at its request, and detects the planted bug `read_quorum_hides_votes`.
