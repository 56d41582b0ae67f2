# Transport: CPU per packet and per wake-up

**Problem.** At 40 members a replica sends and receives about 5,300 small packets a second each way, and the whole
process should use about 0.1 core.

All figures come from `crates/stockade-transport/examples/benchmark.rs`: one thread per replica, loopback, UDP payload
1,472 B unless stated, on a 32-core AMD EPYC VM shared with compilations (load average 4 to 34). Variants alternated,
three runs each. Differences under about 20% are noise.

## Polling on a tick

A token bucket allows one wake-up per tick and saves up 16, so an idle replica still reacts at once.

| Tick | Wake-ups/s | Cores per replica (`reference`) | Median one-way latency |
|---|---|---|---|
| 0.1 ms | 1,439, 2,981, 2,758 | 0.181, 0.246, 0.239 | 0.7 to 1.0 ms |
| 2.5 ms (chosen) | 404 | 0.144, 0.113, 0.116 | 1.5 to 1.6 ms |
| 5 ms | 204 | 0.128, 0.121, 0.110 | 2.7 to 2.9 ms |

An earlier pair of runs on a quieter machine gave 0.134 at 2.5 ms and 0.104 at 5 ms. Four replicas, with 420 packets/s
and the same 404 wake-ups/s, use 0.047 core, so wake-ups are about a third of the total. The rest of the profile is
flat: 41% kernel, and no quinn function above 3%. The transport alone is therefore still above the 0.1 core target;
the remaining lever is fewer packets, which is the protocol's repeat interval.

## Segmentation offload and packet size

`saturation`, 13 replicas, MB/s each way per replica (one core each):

| Variant | MB/s |
|---|---|
| One packet per system call | 104, 105, 107 (at 0.82 to 0.86 core) |
| GSO and GRO | 383, 416, 416 |
| MTU discovery up to 65,000 B | 1,074, 977, 927 |

## Floods

13 of 40 members send thousands of datagrams a second each. An honest replica uses 0.171, 0.166 and 0.172 core, against
0.113 to 0.144 without the flood. A socket over its quota is removed from the poller, so the kernel drops the excess.
Pausing for at least 25 ms, instead of until four packets are allowed, cut pauses from 1,522 to 354 a second but CPU only
from 0.179 to 0.175: the cost is the packets within the quota. Only throttling the member removes that.

## Wrong guesses, both removed

- **Delaying QUIC timers by 10 ms so that an ACK joins the next vote.** With and without it, 8 replicas at 100 ms RTT
  sent 958 packets/s. The frame counters showed why: quinn already bundles an ACK with the next outgoing packet.
- **Forcing an ACK every 32 KiB**, by marking the packet as congested, because 32 large packets exceed the window.
  Saturation at 65,000 B gave 855, 1,117 and 865 MB/s without it, within the noise of the table above; flow-control
  updates carry ACKs anyway. Removing it also saved about 110 packets/s of the reference traffic.
