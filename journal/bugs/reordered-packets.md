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

## More than three duplicates

A duplicate has the same bytes and source whether the network or the member made it, so what a receiver admits from a path, it must admit from a hostile member.
A limit of 50 per packet would give 13 colluders 530,000 packets/s on the thread that handles votes.

**Fix.** Further duplicates draw on one quota of 40,000/s for all members, `extra_duplicates_per_s`. Each still costs at least 512 bytes of the member's own
byte quota, so its highest packet rate is unchanged. A throttled member gets none.

| Four real processes at 4,000 messages/s, one run each on a busy machine | Before | After |
|---|---|---|
| p99 with 50 duplicates on one path | 473 ms | 225 ms |
| Saved of 32,000, with 8 duplicates on every path | 19,462, with a p50 of 36 s | all, with a p50 of 2.1 s; the emulated switch dropped packets |

**Cost.** Hostile members together can send 40,000 more duplicates per second. In the first case the receiver used 22% of a core instead of 19%.

**Shares.** A model's review noted that the quota was granted in the order of arrival, so one hostile member could use it up. A member now gets a token only while it has
recently taken fewer than remain. Beside 13 hostile members that are always read first, a path gets 2,430/s, where an equal share is 2,860/s. No receiver can guarantee more than
the latter, since it cannot tell those members from the path. A single member still gets the whole rate, but half of the burst. The tests are
`member_keeps_a_share_of_the_extra_duplicates_beside_a_hostile_one` and `last_member_of_each_read_pass_gets_four_fifths_of_an_equal_share_of_the_extra_duplicates`.

**Tests.** `fifty_duplicates_of_each_packet_do_not_throttle_the_sender` and `members_share_the_extra_duplicates_and_throttled_ones_get_none`.
`further_duplicates_count_toward_the_packet_quota` asserted the opposite of the first for the same traffic, so it now runs with a shared quota of 100/s.

**Open.** A path that needs more than its share is still throttled only because of hostile members. `duplicating_path_is_not_throttled_beside_f_members_that_send_duplicates` is expected to fail.
