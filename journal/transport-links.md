# Transport: one link per member, and quotas that a peer cannot evade

**Choosing the link.** If only the lower id dials, a restarted higher id waits for the other side's timeout. If both dial
and the newest connection wins, two simultaneous dials can close each other forever. So both dial, and the lower id
decides. Its signal is QUIC's stream credit, which is retransmitted for free, and which also means that an unadopted
connection can buffer no stream data.

At 100 ms RTT, a restart without a closing packet reconnected in 155 ms (lower id) and 205 ms (higher id). Five healed
partitions, each longer than the idle timeout, reconnected in 202 to 347 ms.

**Counting packets.** A separate allowance for packets "without stream data" is evaded by padding, duplicates or shards
that never complete. Instead every packet is charged, and only bytes that reach the application are refunded. Junk beyond
the packet quota is then visible to the protocol, which can throttle the member.

**Found by reading the first version.** Replies to an impostor's handshake were charged to the member that it named, so
the impostor could delay votes to that member; they now have their own quota. Datagrams buffered on an unadopted connection
each kept a packet of up to 64 KiB allocated; they are now discarded.

**Memory.** The aim was 80 MiB for 13 hostile members; the arithmetic gives 97 MiB with 3 MiB frames, and 71 MiB with 1 MiB
frames. Three background streams could each hold an incomplete frame, so a sender starts at most `max_frame_bytes` of them
together, and a receiver ends the link above that plus one window. Making the receiver wait instead can deadlock on the
connection window. The bound is derived, not measured: no test peer sends incomplete frames or gapped fragments.
