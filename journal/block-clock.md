# How a client knows that a block is recent

An abandoned block keeps its certificate, so the libraries return data only with evidence of the last 3 s. That evidence compared a block's timestamp with the local clock.
A hostile member can replay abandoned blocks with any delay, and one delay matches a slow clock. Receipts had no check at all.

| Option | Outcome |
|---|---|
| A quorum confirms the epoch every 3 s | Not built. Every subscriber and writer would call every member for ever |
| One confirmation at the start, then the monotonic clock from the first verified block | Not built. The hostile source supplies that block, and can choose an old one |
| Read the newest block of a quorum once | Not built. A second round of calls beside the epoch check |
| **`GetEpochs` states the replica's block time, and the quorum's median calibrates a clock** | Chosen. The median lies between two correct members' times, and each later check corrects drift |
| **The receipt of a message that the client created within 1.5 s also calibrates it** | Chosen in addition. Its block is newer than its nonce, so a writer's ordinary receipts need no call, not even the first |

The clock advances by the larger of the monotonic and the wall-clock difference, since the first stops during a suspension and the second can step back.

**Costs.** A reader's first call waits for one epoch check, and so does the first receipt of a client that builds its own `Message`. A receipt whose block is over 3 s old costs a call to its source, and
a check if that has no newer block. A client with a wrong clock no longer asks a quorum every 3 s.

**What remains.** A client that has reached no quorum uses its local clock, and repeats the check in the background. If that clock is over 2 s behind, a hostile source can still serve it abandoned blocks.
Its inputs are then exactly those of a client with a correct clock that reaches only a follower, which must keep working. Only a signature of a quorum over the client's nonce, relayed by followers, would separate the two.
