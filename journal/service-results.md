# Service results and divergence

## Problem

A receipt proves order, but a client of a ledger needs to know whether its transfer was accepted. A service that had
diverged went unnoticed, and after a reset it restored its own wrong snapshot. In a two-to-two split both states were
certified, and all replicas pruned the blocks from which either could have been rebuilt.

## Results

A root of the results in the block summary would give proofs from one member. It would also make voting wait for the
service, or change the signed format. Instead each member answers without a proof, and a client needs `f + 1` equal answers.
Results first stayed in 16 MiB of memory: clients ask within milliseconds, and a durable copy would double the service's writes.
That was wrong, and [stored results](stored-results.md) replaced it.

Queries run on the thread that applies blocks. The replica then knows the height of each answer without the service's
help, and can answer at exactly a requested height, which lets members agree on a value that changes in every block. The
price is that queries delay blocks, so they get at most half of that thread's time.

With the Python ledger at four members on loopback, over 200 transfers, the median receipt took 26 ms, the result 7.5 ms
more and a query 11 ms. The ledger alone applied 4,600 transfers/s on one core. One run, before the coded data path.

## Divergence

Members exchange the digest after the first block of each second of block time: one small frame per peer and second, and
none for a service without digests. A service is diverged when `f + 1` members differ, and stays so until it is reset or a
quorum agrees with it. Judging only the newest height was rejected, because `f` fast colluders could then echo the wrong
digest and hide the verdict. A service whose database was edited was reported 0.7 s after its start.

A differing snapshot does not stop admission. Released services with a snapshot that is not deterministic ran with only a
warning, and would have stopped after the upgrade.

## Snapshots

Refusing to prune once a rival certificate is seen is not enough: after a restart the agreeing peer can connect first.
Pruning therefore needs positive evidence, a quorum that offers the snapshot. Restoring still needs only `f + 1`
signatures, so that a service can recover while members are down.

Certificates are not stored. A replica whose snapshots nobody signs any more downloads a current one for its service. The
same download serves a damaged snapshot, and a damaged block that the peers have pruned.

## Foreign state

A service that stores its group id is checked exactly. For the others, a height above the log is normal after a lost disk.
Comparing block timestamps with the time of the report would tell the cases apart, but depends on the local clock. The
replica instead waits until it has been ready for 3 s. A foreign state below the log shows only in digests and snapshots.
