# A power loss with an erased sector forgot reported votes

A known limit, which a model developer reproduced on storage's files. It was not shown on real processes.

**Cause.** A sync writes the records and the signing state with one `fdatasync`, and its completion marker is not synced. If a
power loss drops the marker and also erases a sector of those records, the file equals that of a torn sync byte for byte.
Recovery took the previous signing state, so the replica could prepare a second block for one height and be convicted.

**Fix, in part.** Recovery keeps the newest prepare vote, which promises no stored record.

**Open.** The commit vote and the own batches of that sync are still forgotten. Keeping them would harm every torn sync,
which needs no damage: a certificate without its blocks makes the member's reports useless in a view change, and a lane tip without its batch
forces a rejoin. A second `fdatasync` per sync would tell the cases apart, and about doubles storage's CPU time and latency
by the figures in `storage-sync.md`. It was not built.

**Cost.** A leader whose proposal was in a torn sync is replaced after its restart.

A second model tried to refute this, and found no way to tell the two files apart after one `fdatasync`. That is no argument against the second one, so this bug
has a known fix.

**Tests.** `keeps_the_last_prepare_if_a_power_loss_erases_a_synced_sector`, and the expected failure
`keeps_the_last_certificate_if_a_power_loss_erases_a_synced_sector`.
