# Throughput collapses on links of 8 Mbit/s

Known from [promise-check.md](../promise-check.md). A model developer repeated it on real processes: seven members, 60 ms, 3% loss, 150 messages/s of 1 kB on average,
and a pause of two members. Each figure is one run of 45 s. "Sized" sets `uplink_bytes_per_s` to the link rate and the capacity to its minimum.

| Variant | Saved/s | Longest gap, s |
|---|---|---|
| 300 Mbit/s; 22 Mbit/s, sized | 150; 150 | 0.1; 0.1 |
| 8 Mbit/s | 65, 27, 33 | 27, 43, 30 |
| Sized | 128, 110 | 7, 4 |
| Sized, with a block interval of 200 ms | 96 | 14 |
| Attempt: retransmissions wait for the link's pacer | 42 | 32 |
| Also minimum rates of 25 kB/s per link and 100 kB/s per uplink, and urgent bursts of 16 KiB | 19 | 35 |
| The same, sized | 124 | 7 |

**Cause.** On a fast link, each replica sends 1.1 MB/s in 1,200 packets for this load of 0.15 MB/s, which exceeds the slow link. The capacity counts only payload,
and its minimum of 1 MB/s already needs an uplink of 2.7 MB/s, so admission cannot keep the load within the link. The pacers' minimum rates and unpaced retransmissions then
add to the overload, up to 7 MB/s for one peer.

**The attempts** lowered that peak to 2 MB/s and saved no more, so they were not kept. A fix needs less overhead per block at a low load.

**Test.** `background_streams_keep_a_short_queue_on_a_link_of_500_kb_per_s` is expected to fail. It covers only the minimum rate.
