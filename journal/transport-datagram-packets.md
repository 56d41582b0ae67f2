# Transport: datagram packets beside QUIC

**Problem.** On small hosts the cost is per send and per wake-up. The coded data path gives each peer two sends per block: a
slice with a status, then a status alone. Nothing else may cause a send, and a status must be in three packets. With QUIC
datagrams the same traffic took 3.1 sends per block and had only two copies.

## Options

1. **QUIC datagrams, polled only at the block's send, one packet at a time and padded by hand.** Not built. Reading
   quinn-proto 0.11.19 showed three costs that no driver removes:
   - It caps the ACK delay that it subtracts at `max(rtt, 25 ms)`. An ACK that waits for the next block (30 to 80 ms) therefore
     inflates the round trip on every link shorter than that, and the pacer reads it as a queue.
   - For the same reason a paused receiver looks congested. Kernel timestamps cannot fix that through the capped delay.
   - Every packet leaves a record until it is acknowledged, and ACK and ACK_FREQUENCY frames change the first packet's size.
2. **Own packets on the same socket, keyed from the link's TLS session,** as SRTP does with DTLS. Chosen. The cipher is
   `ring`'s AES-GCM and HKDF; the own part is a counter nonce, a replay window and a key change every 2^22 packets (130 lines).
   One 16-byte feedback record per flush replaces acknowledgements. The price is a second wire format, and that QUIC no
   longer sees an MTU black hole: heavy loss of large packets now restarts its MTU discovery.

## Results

`benchmark reference`, loopback, MTU 1,500, one thread per replica, 32-core VM at a load average of 20 to 39. Old and new
alternated three times; the old transport is `171778e` with the same benchmark.

| | Sends per block and peer | Bytes per block and peer | Cores per replica |
|---|---|---|---|
| 40 replicas, 4 symbols: QUIC datagrams | 3.11 | 6,930 | 0.120, 0.107, 0.115 |
| Datagram packets | 2.00 | 6,446 | 0.070, 0.069, 0.083 |
| 13 replicas, 12 symbols: QUIC datagrams | 3.16 | 15,941 | 0.081, 0.071, 0.074 |
| Datagram packets | 2.00 | 17,849 | 0.051, 0.041, 0.052 |

The 12% more bytes at 13 replicas are the third copy and padding. The remaining profile is 58% system calls and 5% AES-GCM.
With a tenfold slice (13 replicas, 130 symbols, one run), the old quotas delivered 7.7 of 43 MB/s with a latency of 1 s; the new
ones deliver all of it at a p99 of 6 ms and 0.12 core. Under a bulk transfer on an emulated 100 Mbit/s link at 100 ms RTT, a
status has a p99 of 72 ms (70 before; one run each).

## Layout of a send

A segmented send needs equal packets. A status that shares three packets with symbols pads every other packet by its size; in its own
packets, it is padded to a symbol's size three times. The packer computes both and takes the cheaper: sharing wins up to about 12
symbols. A copy needs no identifier, because its copy number names the two other packet numbers, which the replay window has.

Larger packets on loopback or jumbo frames were left out: a segmented send of 57 packets is one kernel buffer already.

## Sockets

`quinn-udp` was considered for the source address and the offload fallbacks. The transport needs a connected socket per member,
receive timestamps and the overflow count on the same `recvmsg`, so it would have replaced only the send path. The two missing cases
(`EINVAL`, a kernel without `UDP_GRO`) were one line each, and the source address 40.

## A second review of the cipher

A model that had not written the code read it again.

| Question | Finding |
|---|---|
| Keys and directions | Each handshake exports one secret per sender id, and resumption is off. No secret is stored, so a restart cannot repeat a nonce |
| Nonces | Unique per key, but equal on all links, and padding is known plaintext. One key search therefore covered every recorded link. They are now masked with a secret, as in TLS |
| Replay | Rejected on the same link, in the other direction and after a restart; a test now records packets and injects them |
| Usage limits | 2^22 packets per key. Forgeries are limited by the read quota, far below 2^52 |
| Panics and bounds | None found, also by fuzzing |
| Not provided | A link's secret stays in memory, so a key change gives no forward secrecy within the link. A peer can understate its own round trip |

The pacer test's bound of 140 ms hid no accident. The test is deterministic, and the bound followed a chosen trade: in one case (100 ms RTT,
others' bursts) the p95 queueing delay rose from 102 to 129 ms, and the utilization from 0.77 to 0.89; see [catch-up-rate.md](catch-up-rate.md).
