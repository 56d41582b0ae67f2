# A hostile leader made honest relays lose each other's heartbeats, and was never replaced

A model tester of the core found it on real processes. The leader sent 4,000 invalid symbols of 64 B per second on a stream and stopped proposing. With `f - 1` other members down, the group halted.

**Cause.** Relays forwarded each symbol as a small datagram, and exceeded each other's `peer_datagrams_per_s`, which dropped their heartbeats too. With a higher quota, the heartbeats
waited behind the symbols in the send queue. A member that hears no quorum does not suspect its leader. In `66b9789` the silence timeout expired first, because symbols did not count as the leader's activity.

**Fix.**

1. A relay forwards at most six symbols below 512 B per block interval, with a burst of one second. A correct leader needs at most five. Each new leader gets a full quota, so its predecessor cannot spend it.
2. A member whose symbols arrive counts toward the quorum that allows a suspicion. Large symbols can still delay heartbeats, but votes and suspicions bypass the send queue.
3. Frames on the control stream leave a quarter of the frame credit to statuses, proposals and view changes. Third parties can raise the rates of requests, adverts and inventories. This was found by reading.

The two new constants are written in terms of existing ones, and were not measured.

**Other paths, by reading.** Recoded slices and relayed proposals follow the block rate. Dissenting votes are forwarded once per signer and second, and use the evidence quota, which view changes do not need.
Overdue batches take at most half of their own signature quota. Large symbols refund their packets' work, and the send quota keeps their bytes within the read quota.

**Not done.** Heartbeats that bypass the send queue would hide that queue from `status_round_trip`, which lengthens the timeouts under an honest leader.

**What remains.** After the view change, relays still send the symbols that they have queued, at most 3.4 MB per link. With 13 members, invalid symbols of 900 B and `uplink_bytes_per_s` lowered to
12 and 5 MB/s, that stalled the group once, for about 3 and 7 s. Each colluding leader can repeat it. `resumes_within_2_seconds_after_a_leader_has_filled_the_send_queues_of_its_relays` is expected to fail.
A prototype limited each relay to 1 MB/s of the leader's symbols, with a burst of 500 kB, which the test's uplink carries. It passes the test. But an honest leader may send more within the same capacity: the simulated
`large_messages` with 7 honest members then had a p99 of 2,059 ms instead of 278, and replaced its leader. It was not kept.
Discarding the queued symbols at a view change was not tried: it needs a new output to the transport, and would also discard the last bodies of an honest leader.

**Cost.** A relay that resumes after a pause of over a second omits some small symbols. Any one such symbol restores its body. A burst of stream frames has 750 frames of credit instead of 1,000.

**Tests.** `hostile_leader_cannot_make_a_relay_exceed_half_of_the_datagram_quota`, `replaces_a_leader_whose_forwarded_symbols_displace_the_heartbeats_of_its_relays` and
`stream_frames_cannot_exhaust_the_frame_credit_of_statuses`. The tester's script now replaces the leader with a p99 latency of 0.45 s, with 4 and 13 members.
