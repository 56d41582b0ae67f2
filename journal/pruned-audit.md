# Auditing a group that prunes

**Problem.** The testbed read each log from index 0, so an honest group with `retention_s` violated durability at every replica, and no scenario covered pruning.

| Option | Result |
|---|---|
| Read from the replica's `first_index` | Accepts a replica that has deleted everything |
| Also check the age of its first block at the end | Trusts the replica's timestamps, and early pruning looks correct a few seconds later |
| **Check each second against the receipts** | Chosen. A ready replica must hold every block whose certified time is within the retention |

A replica that prunes gets no second attempt, since waiting would let its missing blocks expire. An archive gets `settle_s`, because its duty does not expire.

The logs and receipts of a host are merged by index, so a duplicate is found even if its first occurrence is pruned. Prefix digests need index 0, so hosts also compare the newest 64 ranges of 1,024 ids.
The rule that unexpired messages are not pruned is not checked: a replica that restored a snapshot lacks them legitimately if the retention is shorter than their lifetime.

Replicas that a wrapper starts with a shorter retention than the scenario states fail the audit, as does an archive that prunes.

## The scenario

One archive cannot pass: after an outage longer than the retention, nobody holds its gap. `retention_faults.toml` therefore has two, and empties each in turn, so every early block passes through a single holder twice.
The bit flips come last, since emptying the only intact copy before the scrub has run would be the scenario's fault.

The first version had separate outages, so a returning archive could replay from the other one. They now overlap, and it must vote with a gap.
With storage version 2 the group then saved nothing for 32 s, until the other archive returned; now the longest pause is 1.4 s. The scenario reports that pause without asserting it, since it must pass on a busy machine.
Two earlier runs of the old binary showed no halt, because `--previous-binary` omits the scenario's `[config]`, and so they had no retention.

With debug builds, the final scenario had no violation in two runs with 4 members and one with 7. Neither had five random schedules with stale disks, three of them with an embedded service and two with a withholding member.
