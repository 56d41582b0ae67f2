# Service versions, and where a group parameter is stored

**Problem.** A model tester changed one rule of a counter and rolled it out. After the second of four members, every service was `diverged`. Each service had to invent
its own activation, as the ledger did. The allocation also needed a value on which all members agree, `provisioned_bytes_per_s`. None of this was timed; it is not on the critical path.

## Where the two values are stored

| Option | Verdict |
|---|---|
| The replica's configuration | Members would disagree, and a version must change at one height |
| The governance state, outside the epoch | No verifier changes. But a new group could not start with a value, and recovery plans, fleet manifests and `group show` would each need a second path |
| The epoch, always in version 3 | Every deployed client would refuse the next epoch of every upgraded group |
| **The epoch, in version 3 only from the first value that differs from the default** | Chosen. Only a group that uses the feature must upgrade its clients first. A block's version follows from its epoch, so a replay and a follower need no further data |

## The approval record

`set_parameters` has five fixed fields. My first idea marked a longer form with `block_interval_ms = 0`. That is wrong: earlier releases decode such a record and open a
proposal that is never adopted, so a replay would differ. The longer form has its own tag, 9.

A hostile member could have had a record with that tag ordered under an earlier release, which ignored it. In a replay it would replace that member's open proposal,
which the others may have adopted. So it counts only in a block of rules version 3. Closing headers keep version 1, so no verifier sees that change. A recovery's block states
version 3 only if it needs it, because the signatures of an earlier release's plan cover version 2.

## The activation check

The commands ask every member for `supported_service_versions`, and sign only if a quorum has the version. A check inside the log would need a signed record per member and
service start. It would stop nothing more: a quorum of operators can already set any parameter, and `f` members can lie in either place. With such liars only `f + 1`
correct services continue, which still proves results. The others stop before the block instead of applying it, so a wrong activation costs time and no state.

`test_rolling_upgrade_under_load_refuses_no_message` upgrades four ledgers under load, and activates version 2 while one still lacks it.
