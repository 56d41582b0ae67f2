# A path that lost only the segmented sends above the MTU was never detected

Found by a model tester of links, with a packet filter that treats a segmented send as one packet. A message of 1 MB stayed unordered, its member retransmitted 34 MB/s, and catch-up stalled.

**Cause.** Any delivered segmented send restarted [the monitor](corrupt-segmented-sends.md), and the copies of a vote are a small one. QUIC packets gave no evidence at all.

**Fix.** `LargeSendMonitor` judges the sends above the MTU, once for datagram packets and once for QUIC packets. A check has evidence if something arrived and the losses amount to most of those sends.
Four such checks end segmentation, unless more bytes arrived meanwhile than all other sends had. The tester's three cases pass on real processes, and the first message takes about 2 s.
In 60 s each at 1, 5 and 20% random loss, no link of four real members ended segmentation.

**Cost.** A few counters per send, and at most one more system call per check and monitor while no large send is confirmed. As before, a hostile peer can end segmentation on its own link.
The evidence needs four round trips with losses, so detection takes longer at round trips above 250 ms.

**Tests.** `stream_data_arrives_on_a_path_that_loses_segmented_sends_above_the_mtu`, `slices_arrive_on_a_path_that_loses_segmented_sends_above_the_mtu`,
`ends_segmentation_once_only_small_sends_arrive` and `keeps_large_sends_across_partitions_and_random_loss`.
