# A power loss with an erased sector forgot reported votes

A known limit, which a model developer reproduced on storage's files. It was not shown on real processes.

**Cause.** A sync wrote the records and the signing state with one `fdatasync`, and its completion marker is not synced. If a
power loss drops the marker and also erases a sector of those records, the file equals that of a torn sync byte for byte.
Recovery took the previous signing state, so the replica forgot a prepare vote, a commit vote or an own batch that it had sent.

**Fix.** Recovery keeps the newest prepare vote, which promises no stored record. For any other change of the signing state, the
records get their own `fdatasync` before the slot is written. Recovery never passes over that commit, and treats an erased record as damage.

**Rejected.** Keeping the newer state, or rejoining, whenever the tail is ambiguous would apply to every torn sync, and one power loss can tear
the syncs of all members: they would hold a certificate without its batches, or no quorum could vote. Syncing the marker afterwards fails if one
erased page holds both the marker and the last record. Filling the file ahead with a pattern other than zeros would save most of the
second syncs, but not protect a sector that the disk reverts to its earlier content.

**Cost.** A sync with new records and a new own batch or certificate takes two `fdatasync` calls, so a block takes up to five in place of three.
`storage-sync.md` has the figures. A leader whose proposal was in a torn sync is replaced after its restart. The last sync that
storage version 1 wrote stays ambiguous if a power loss ended that release.

**Tests.** `keeps_the_synced_signing_state_whichever_sector_a_power_loss_erases`,
`keeps_the_last_certificate_if_a_power_loss_erases_a_synced_sector` and `keeps_the_last_prepare_if_a_power_loss_erases_a_synced_sector`.
