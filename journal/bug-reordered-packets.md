# Reordered and duplicated packets cost more than lost ones

Found by model testers of the transport and of other systems' failures. With 5 to 20 ms of reordering and no loss, a restarted member
never caught up, 2 MB messages took 30 s, and honest leaders were replaced. Two duplicates of each packet raised p50 from 0.11 to 2 s.

**Cause.** Both replay windows had 128 packets, which is 4.6 ms at a link's rate. An overtaken packet counted as lost at once, so
quinn sent it again and the pacer lowered its rate. Discarded packets and duplicates spent the sender's packet quota.

**Fix.** A link measures how late overtaken packets are, and waits twice that long, at most a round trip, before one counts as lost.
Datagram packets are accepted for 1 s after they were overtaken. quinn's window is a constant, so its packets get a sequence number in
their connection id, and the receiver sorts them first. The sorted packets share the memory of the receive window. Three duplicates
per packet cost only bytes. The testbed's emulator can now reorder and duplicate.

| Case, one run each | Before | After |
|---|---|---|
| Ready after 15 s down, 20 ms of reordering | never | 1.2 s |
| p99 of 2 MB messages, 10 ms of reordering | 26 to 35 s | 0.4 s |
| p50 with two duplicates | 2 to 3.5 s | 0.11 s |

**Cost.** 2 bytes per QUIC packet, and 160 kB in the memory bound per hostile member. For 10 to 20 s after a reordering, a real loss is
repaired later by the waiting time. The first burst after 20 s without any reordering is treated as before.

**Tests.** `reordering.rs`, and `packets_that_wait_for_overtaken_ones_share_the_window_with_stream_data`.

## Open: more than three duplicates

With a limit of 50, `fifty_duplicates_of_each_packet_do_not_throttle_the_sender` passes and `further_duplicates_count_toward_the_packet_quota` fails.
No receiver can pass both, because they are one execution: a sender whose packets arrive 51 times. A duplicate has the same bytes and source whether the
network or the member made it, so what the first test admits from a path, the second must admit from a hostile member. That is 40,800 packets/s per member instead of
3,200, and 530,000 from 13 colluders, on the thread that handles votes. The cap on hostile members was kept.

A second model tried to refute this, and could not for the two tests: they run the same traffic, and assert `read_pauses` of zero and above zero. The total of 530,000 is avoidable, though. One
allowance for further duplicates, divided among the links that use it, would serve a single such path and bound the colluders' sum. They could then take most of it from that path. It was not built.
