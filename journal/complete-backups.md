# How a backup shows that it is complete

A backup's description listed only the heights of its log. Model testers removed or damaged files of results, and every command still succeeded.

| Option | Outcome |
|---|---|
| A digest of each file | Rejected. It names no message, and each byte already has a checksum |
| Indexes of the results only | Not enough. It misses roots, statements, withdrawals and snapshots |
| Heights of the results | Rejected. Each empty block splits a range, whereas indexes are consecutive |
| Indexes, and the name and size of each file | Chosen |
| Call such a backup invalid, as for a missing segment | Rejected. It may be the only copy of the log |
| Let `plan` rewrite a degraded backup, and `apply` refuse any degraded one | Built, and replaced before it ran: it copies the whole log. The plan lists what the planner saw instead |

A data directory has no such list, so `create` relies on what the files show. A failed checksum is damage. An entry states where its run of indexes starts, which reveals a missing segment between two others.
A deleted first or last file looks like pruning or like a service that is behind, so `create` prints the stored and the unproven indexes.
