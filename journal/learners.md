# Learners

## Problem

`--add` raised the quorum at once, and the new member then needed the whole retained history: 217 GB per day of retention,
which takes half an hour at 1 Gbit/s. Meanwhile the group had one spare vote less. With `f` members down, the safe-operations
check had to refuse the addition, just when it was needed most.

## Options

| Option | Why not |
|---|---|
| `backup create` and `backup restore` before the addition | Needs a file copy between operators, and the copy is stale by the time it is verified |
| A command that fills the data directory through the API | The API serves messages, not batches or snapshots. It would be a second implementation of state sync, and the service would stay empty |
| A non-voting member in the epoch | Changes the signed epoch format, every threshold and all four verifiers |
| Members link with the key of any proposal that has `f + 1` approvals | No new format, but operators would have to hold back the last approvals until the learner is ready |
| **A change `AddLearner`, adopted once the learner approves it too** | Chosen |

A quorum's approvals authorize the links. The learner follows with the existing catch-up, and signs an ordinary approval
when it has the retained history and is level with a quorum. Its bit goes into the proposal's existing set of approvers, so the
stored governance state, the epochs and the clients are unchanged. The replica gained about 80 lines.

The learner takes no part in the live path. It gets no slices, because their layout depends on the member count, and
fetching blocks by their votes would use the small quota for repairs.

Nothing that a learner says counts. Its height is left out of the `f + 1` claims, and its snapshot inventory is dropped: `f`
hostile members and a hostile learner could otherwise vouch that history is pruned.

## Deferred adoption

No operator is present at the adoption, so nobody can check the running members then. The proposal is restricted instead: only
learners, at most one removal per learner, and a leader order. The epoch closes with a quorum `q(n)`. Without `r` removed
members and with `a ≥ r` learners, that is at least `q(n + a - r)`. What remains is a learner that fails after its approval,
while the proposal waits for another one.

A learner needs an unused id, because links are indexed by id. A replacement is therefore `--remove` with `--add-learner`. A fleet
uses learners when a group only grows; its replacements keep their ids, which `leader_order` and the monitoring labels refer to.

## Measured

Seven members with two down, so that the next epoch needs the learner's vote. Real processes on a busy machine, one run each.

| Conditions | From the learner's start to its first vote | Messages lost or refused | Worst one-second p99 around the adoption |
|---|---|---|---|
| Loopback, 4,000 messages/s, 700 blocks of history, addition | 3.2 s | 0 of 200,000 | 403 ms; about 150 before |
| 100 ms round trips, 300 messages/s, 400 blocks, replacement | 2.2 s | 0 of 9,600 | 633 ms; about 350 before |

Not measured: a history of many GiB. It uses the path that [state sync](state-sync.md) measures.
