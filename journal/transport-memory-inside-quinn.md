# Transport: bounds inside quinn

**Problem.** The declared bound counted our queues and quinn's documented windows. A member that writes its own QUIC frames
exceeded it. `tests/hostile_peer` completes a real handshake, then crafts packets with the logged keys and counts allocations.

| The member | Peak in `171778e` (bound 3.1 MB with the test's limits) | Now |
|---|---|---|
| Leaves a gap and forces 400 compactions, each kept alive by one 129 B slice | 24.8 MB | Within the bound; the link survives |
| Elicits 30,000 packets and acknowledges only old ones | 5.9 MB, growing | The link ends at 1,024 + window / 1,024 unacknowledged packets |
| Acknowledges nothing while it is sent tiny frames (a sibling: quinn counts their bytes, not their allocations) | 6.7 MB | A frame counts, with its allocations, until it is acknowledged |
| Retires connection ids without end (a sibling, by reading: each replacement is kept until acknowledged) | not measured | The link ends after 256 set-up frames |

## Reassembly

| Option | Result |
|---|---|
| Limit stream frames or bytes while a gap lasts | Rejected: the leak is compactions times buffer size, so any limit that real loss fits leaves a large factor. |
| Patch quinn | Rejected: a fork to maintain. |
| Read unordered, and reorder copies ourselves | Chosen. quinn then holds nothing between reads, and the factor for reordered data falls from 2.5 to 1.125. |

Unordered reads return flow-control credit at once, so the link shrinks quinn's receive window by what it holds. Shrinking cannot take
back credit, hence the margin of two reads. A first idea, granting all credit by hand from a window of zero, fails by reading: quinn then
sends MAX_DATA after every read.

The first version of the compaction test passed on the old code. Its 129 B chunks filled their packets, and quinn does not copy those.

## Packet records

Restoring a congestion window would bound bytes in flight, not records: ACK-only packets have no size. The distance from the highest
acknowledged packet to the last sent one bounds the records exactly, since quinn declares older ones lost. Stream writes stop at half
the limit, so a paused honest peer keeps its link.

## Outgoing frames

Each channel had its own queue plus one largest frame, 26 MB per hostile member, and that ignored whole frames which quinn keeps alive through
one unacknowledged slice. The streams of a link now share one limit, which counts a frame until quinn drops it: 8 MB per hostile member. A reserve
per stream keeps a full link from blocking small frames. The price is that a third largest frame for one member is refused.

**Not covered.** Within one 64 kB read quinn can still pin compaction buffers, by calculation up to 8 MB. They are freed before the next
read, so this is once per replica, not per member. The allowances for quinn's tables are estimates from its source.
