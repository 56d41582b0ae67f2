# Latency: lossy links and the two waits

All figures are from `stockade-simulator latency --replicas 40 --payload-bytes 512` (100 ms round trip, 4,000 messages/s,
Zipf-skewed entries, 1 ms syncs, a 2.5 ms poll tick, 5 to 8 s measured, one seed unless stated). Processing takes no
simulated time, so they are the protocol's share. The first version had p99 264 ms, and 265 ms with 13 members silent.

## 1% loss

| Change, each on top of the previous | p99, all honest | p99, 13 silent | Repair bytes/s per replica |
|---|---|---|---|
| Batches on streams, parity only toward the leader | 265 (leader's own clients 407) | 319 | 594,000 |
| Parity datagrams to every lossy peer; leader delays its own lane | 265 (leader's 390) | 302 | 57,000 |
| New links count as lossy for 3 s | 263 | 503 and 613 (two seeds) | 16,000 |
| The leader does not judge its own lane's delay | 263 | 277 and 277 | 16,000 |

- The busiest lane's batches span ten packets, so a tenth of them were late at each receiver, and blocked the stream behind
  them. With 13 silent, the commit rule needs 21 of the 27 honest holders, and often did not have them.
- The leader's own batch and its proposal arrive together, before any advert. Voters that lost the batch waited, reported the
  lane as late, and moved it to the certified path. The leader now delays nearby lanes by the difference, on lossy links only.
  That did nothing at first, because the lane was penalized in the first second, before loss had been measured.
- **The 503 ms was a bug that taught something.** The leader counted that deliberate delay against itself, accused itself and
  got a handover. One view change with `f` silent costs about 350 ms, so two in a minute are enough to spoil p99.
- Sending batches only as datagrams had a hole that the seed sweep found in 1.5% of seeds: the timer for pushing again
  restarted with every push, so a busy lane never repaired a batch that every peer had lost.

## Sealing just in time

A message waited up to one block interval for its batch and another for its block.

| Variant | Interval | p50 | p99 | Frames/s | Syncs/s |
|---|---|---|---|---|---|
| Free-running | 25 ms | 244 | 264 | 4,660 | 136 |
| Aligned, fixed margin of 3 ms plus local noise | 25 ms | 246 | 268 | 4,766 | 119 |
| Aligned, adaptive margin | 25 ms | 233 | 248 | 4,772 | 120 |
| Aligned, adaptive margin | 33 ms | 237 | 255 | 4,012 | 101 |
| Aligned, adaptive margin | 40 ms | 241 | 262 | 3,846 | 96 |
| Adverts wait for a vote's datagram | 25 ms | 234 | 249 | 4,566 | 107 |
| Adverts wait for a vote's datagram | 33 ms | 237 | 255 | 3,654 | 71 |
| Adverts wait for a vote's datagram | 40 ms | 241 | 262 | 3,090 | 70 |

The fixed margin was a wrong guess: two syncs and three poll ticks need about 9 ms, so nearly every batch missed its block. The
margin now rises 2 ms on a miss and falls 10 µs on a hit. With alignment, a 40 ms interval has the p99 that 25 ms had before,
with a third fewer frames and half the syncs. Adverts become prompt again for 30 s whenever a link is lossy or a member asks for a batch.

## Repeating votes

At 33 ms, 1% loss and 13 silent, repeating each vote after 7 and 14 ms gave p99 290 ms (1.13 times the all-honest 256 ms).
Repeating after 2 and 9 ms gave 278 and 277 ms (1.09). It costs a fifth more frames on lossy links (8,260 against 6,868 a
second), because fewer repetitions coincide with the next vote.
