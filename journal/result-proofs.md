# Result proofs

## Problem

A [stored result](stored-results.md) had no proof. A client asked `f + 1` members and compared their bytes, and could not show the answer to a third party.
A member could not take results from a peer either, so those below a restored snapshot existed at fewer members after each replaced disk, and a damaged one had no repair.

## What members sign

| Option | Result |
|---|---|
| The results in the commit vote | Receipts would wait for the slowest of a quorum's services |
| The head of a result chain, as [planned](stored-results.md#the-chain) | `f + 1` members must sign the same height, a proof has up to 63 links, and a member does not know the head after a restore or a gap. It would need a second statement for exactly the cases that the fetch serves |
| Each block alone | One statement, and always equal at all holders. But 40 signatures take 2.6 kB per block on the disk, and a key rotation would cost 25 signatures per second of history at each member |
| **The Merkle root of any list of blocks** (chosen) | One block while it is new, and up to 256 for storage and after a rotation. The verifier has one rule for both |

A list entry has the block's summary digest, so it is bound to one history. The statement names no epoch: a member signs under its newest signing id, and the certificate names the epoch whose keys verify it.
The chains remain, only to detect a diverged service.

A member signs a result only after its sync. Otherwise a crash and a changed service could make a correct member sign two results for one message.
That costs one sync per block with results, on a thread for which no receipt waits; before, results were synced on demand or every 250 ms.

## Retired keys

Keys that an epoch has retired may leak. The first design accepted any `f + 1` signatures of the block's epoch, which fails twice:

- After `f + 1` rotations, leaked keys alone prove any old result. A proof therefore needs `f + 1` keys of the newest epoch, and members sign their stored results again after a change of keys.
- A client with an outdated group file does not know that a key is retired, so `f` hostile members and **one** leaked key deceive it. A receipt needs a quorum of keys.
  A replica therefore waits up to 250 ms for a quorum's signatures. With fewer, the libraries first confirm that their epoch is the newest, which takes a commit or two.

`stockade verify` at first only named the retired signers of a result and exited with 0, as it does for a receipt. But a receipt needs a quorum of leaked keys, and a result only one, so it now fails without `--confirm`.

Waiting for a quorum, not for `f + 1`, is most of the latency below. Confirming the epoch for every result would be slower, and would cost each member a read barrier.

## Where the signatures travel

A status must stay within 125 bytes to share a packet with a symbol, so it has no space for a signature. A packet of its own per member and block would add about 15% to the packets.
The signature is a frame of its own on the channel of commit votes, and waits up to one block interval for the next one, whose packet has space.

Nothing is verified on arrival. A replica verifies the signatures of a block when a client first asks for it, in one batch. Lost frames are not repeated: a read that lacks signatures requests them.
For storage, each member requests one signature per 4 s from each peer. Storing the signatures of single blocks would have meant verifying all of them.

## Fetching

The same requests complete a member's store. It asks the holders to sign what they have in a window of 256 blocks, and then fetches the certified results from one of them, through the fetcher of blocks and its quotas.
Stored certificates are requested only if fresh signatures do not suffice, because they may have retired keys. With them, a single intact disk or backup restores all members.

Fetched results go to files in which a height has a fixed slot. The own service's segments stay append-only, so their rule for torn writes is unchanged.
An intact stored result is never replaced, even by a proven one that differs: that member has answered otherwise, and its operator withdraws the result.

Readiness does not wait for the fetch, since a read fetches its own block first. `drain --discard-disk` still counts the copies.

## Measurements

`scenarios/results40.toml` has 40 members, a round trip of 100 ms, 4,000 messages/s, and a service that returns 32 bytes per message. Each client reads its result with a second call.
These are the medians of three alternating runs of 22 s, on an otherwise idle machine with 32 cores. The testbed marked the runs with results invalid, because their CPU pressure of 32% exceeds its limit of 25%.

| | No results | Every result is read with its proof | Target |
|---|---|---|---|
| Result after its receipt, p50 and p99, ms | | 100 and 114 | p99 of 150, and 80 as the goal |
| Receipt p99, ms | 274.4 | 276.5 | 3% more |
| Packets/s in the group | 200,000 | 203,600 | |
| Cores per replica | 0.177 | 0.257 | 10% more: **missed**, at 45% |

One link takes 50 ms and the wait for a commit vote up to 40 ms, so 80 ms would need a packet per signature.

The CPU was attributed to threads only on a saturated machine, in one run each. There a replica used 135 ms/s without results, and 129 with results that nobody read, of which 5 were on the threads that sync, sign and fetch.
With every result read it used 155, of which 23 were new in the API's threads. So the cost appears to be that of the reads: a call per message, and a quorum's signatures to verify per block at each replica that has a reader.
Results that nobody reads were not measured on the idle machine. An earlier version cost 55% on the saturated one, before an arriving signature woke only the reads that wait for a proof, and the newest 256 entries stayed in memory.

One Python client read 10,000 small results in blocks of 160 from four local replicas (`benchmark.py --results`): 122,000/s with one `wait_for_result` each, 175,000/s with `wait_for_proven_results`,
and 105,000/s in a subscription with the messages. Random indexes take one call each, at 945/s.
