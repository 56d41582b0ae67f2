# Transport: parity for protected frames

**Problem.** A proposal, or a batch on its way to the leader, must survive 1% packet loss without a retransmission:
under 0.1% of frames of up to 64 KiB (60 shards) may be lost.

| Option | Result |
|---|---|
| XOR groups | By calculation, one parity shard protects at most 4 data shards. At 60 shards even full duplication loses 0.6%. |
| `reed-solomon-simd` | Not run. Its GF(65536) multiplication table has 65,536 entries of 128 B, which is 8 MiB per process. |
| Cauchy code over GF(256), at most 4 parity shards | Chosen: about 80 lines, one 256 B table, and the first parity shard is a plain XOR. |

Parity counts are 1 up to 3 data shards, 2 up to 16, 3 up to 38, and 4 above; a unit test checks the binomial sum.
A frame that fits one packet is sent twice. Parity leaves in a later packet than the data, and a broadcast is encoded once.

Through the link emulator at 1% loss and MTU 1,500, 3,000 frames each of 500 B, 4,000 B and 20,000 B lost 0, 0 and 2.
The sizing assumes independent loss: a device that drops a whole segmented send defeats it.

## One in 100,000

A target of 0.1% was too weak for the coded data path. With `f` of 40 silent, all 26 other members need each proposal, so 2.6% of blocks waited at
1% loss (simulated p99 ratio 1.12, and 1.36 at the worst entry replica). The counts are now 2 up to 3 data shards, 3 up to 11, 4 up to 25, 5 up to 44
and 6 above. That is one or two more packets in the same send.
