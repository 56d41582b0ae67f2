# When a served proof is stored

A client gets its proof from signatures in memory. The reconciler stores one certificate for many blocks up to 5 s later, but needs `f` peers for it. If those have lost their disks, the proof is gone.

| Option | Outcome |
|---|---|
| Store each block's signatures | Rejected: up to 2.6 kB and a verification per block at 40 members |
| Store them for a block that has no certificate after 6 s, and at a stop | Chosen. A working group stores none. With 5 s, some blocks of each 4 s interval would get one, by calculation |
| Keep the table at 256 blocks, and certify every 128 | Rejected: at 50 blocks/s the table ends after 5.1 s, and more rounds load a busy group. It has 1,024 blocks, and the oldest quarter is stored at once |

A survivor that crashes within those 6 s still lacks the proofs, so the members must recompute the results.

| Search for missed results beyond 64 blocks | Outcome |
|---|---|
| Always | Rejected: a service whose results have gaps would restore a snapshot at each start |
| If a peer states an unproven result | Rejected: the survivor can be down, or have left only its backup |
| While the service has yet to pass the last recovery | Chosen. Only a recovery leaves no quorum with the results, and the replay happens once |

The numbers are calculated, not measured.
