# Transport: congestion control

**Problem.** QUIC datagrams share the congestion window with streams, so a loss-based controller delays votes, and
1% random loss collapses its throughput. The real uplink may also be slower than the configured one.

**Structure.** quinn's window is effectively infinite. Stream bytes enter QUIC only when a pacer grants them, and the
pacer reacts to queueing delay. There is one pacer per link and one for the uplink, driven by the median link.

Measured with the `bulk` benchmark through its link emulator: replica 0 fills the bulk channel, with 1 Gbit/s
configured. Single runs of 15 to 20 s on a shared machine. Cells are the p99 one-way latency of its datagrams at 100 ms
RTT, where the floor is about 53 ms.

| Version | 2 replicas, 20 Mbit/s | 13 replicas, 300 Mbit/s | 13 replicas, 100 Mbit/s |
|---|---|---|---|
| 1. One rate; urgent streams get three times it; the probe gain grows from the first round trip | 93 ms | 98 ms | not run |
| 2. Separate urgent and background rates; 1% gain for 20 round trips, then faster | 78 ms | 102 ms | 128 ms |
| 3. The capacity estimate is the delivery rate, not the already lowered rate | 68 ms | 68 ms | 69 ms |

Version 2 did not help at 13 replicas. A trace of the rates showed a second decrease, while the queue was still
draining, that lowered the capacity estimate to 26 MB/s on a 37.5 MB/s link. The slow phase then ended early, and the
probe crossed the real capacity at full gain. Version 3 also raised the mean received rate from 3.65 to 4.02 MB/s per replica.
It gives 20 ms at 10 ms RTT (floor 8 ms) and 195 ms at 330 ms RTT (floor 168 ms).

The separate rates came from reasoning, not from a measurement: with one rate, a saturating batch load plus CPU-induced
delay would leave no tokens for repair.

**Loss.** On the 20 Mbit/s link, 1% loss changes neither throughput nor datagram p99. On an unlimited link one stream is
bound by its 768 KiB window: about 7.2 MB/s at 100 ms RTT, and 3.8 MB/s with 1% loss, since a lost packet holds the
window for another round trip. A larger window costs 3.5 times its size per hostile member, so the default stays.
A batch that loses a packet arrives after about 163 ms, against a floor of 150 ms.

**Not solved.** Rates start at the configured value and drift back to it when idle, so the first burst on a slower link
queues: the trace showed up to 138 ms for about 0.4 s. Slow start would avoid that, but would add several round trips to
every large message on a correctly configured link.

## A paused host is not a queue

Round trips used to come from QUIC's acknowledgements, so they included the time that the receiver waited for a processor. They now come from
the feedback in datagram packets, with kernel receive timestamps on both sides (`transport-datagram-packets.md`). While streams are busy, feedback
leaves every 12 ms. Four real replicas, each stopped for 70 ms of every 100, with 40 messages/s of 100 kB, one run each: `171778e` saved 16/s and left
299 unsaved; the same replica code on the new transport saved all, at a p99 of 457 ms.
