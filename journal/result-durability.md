# Durability of results

## Problem

Four triggers lost a result or its proof, and one gave a wrong answer. Each now has a test that failed before its cure, on four replicas with real sockets.

## A new disk was ready before it had its results

No run had shown it. The new test did at once: the first ready replica had none of 50 results. It also exposed a second cause: the reconciler dropped the heights below the log's
first block from its queue, so results of blocks that a backfill added later waited for the scrub, 10 minutes.

| Option | Result |
|---|---|
| Wait for one pass of the reconciler | 10 ms per window, so 84 s per day of history at every restart |
| Wait while `f + 1` peers claim an index that the store lacks | One correct holder without a proof and `f` false claims keep the replica unready for ever |
| **The claims decide quickly, and a job's outcome decides the rest** (chosen) | A window is settled once its results are stored, or at most `f` claimants have yet to refuse them |

The event loop compares the settled heights with the held ones at each status, so no interval exists in which a new block counts as complete. Only heights that the service has skipped are awaited,
so readiness does not depend on peers under normal load. The wait affects `/readyz` and not admission.

### With retention, the store pruned results before it had fetched them

A model tester replaced each disk in turn on real processes, with `retention_s` and results of 60 kB. In 9 of 12 replacements, the ready member lacked retained results, and a later read did not fetch them.
The earlier test used archives, and kept their logs.

The store pruned below the log's lowest block, which after a restore lies above the retained ones until the backfill ends. That floor never falls, and nothing below it is awaited or fetched.
It now also stays at or below the expired height, where the backfill ends. That height is 0 at an archive, so its special case is gone. The planted bug is `results_are_pruned_before_the_backfill`.

## All but `f` disks die within 5 s

| Option | Result |
|---|---|
| The answering replica syncs the proof first | A sync per block at each replica with a reader. It protects nothing unless that replica is among the survivors |
| A second round, in which members state that they have stored the proof | Another 90 ms, and every member verifies every block |
| Store the unverified signatures with the next block | 2.6 kB per block, and a window of one block remains |
| **A snapshot waits for the proofs below it** (chosen) | No cost per block |

A service is deterministic, so new members compute the newest results again from the survivor's snapshot and log. Only a snapshot above the result prevented that.

The first version discarded a snapshot whose results got no proof. Disputed members sign no results, and only snapshots end a dispute, so an even split never ended.
Now a disputed replica does not wait, and a timeout discards the snapshot only if the log has stalled too, as it does when the disks have died.

A model tester saw the timeout run twice, because the snapshot's reader read the end of the state twice. A service that returned after the others had pruned its blocks then
paused their pruning for 20.2 s, and now does for 10.1 s (single runs on a busy machine).

The old test modelled only the result stores, without services or snapshots, and could pass only with the first option.

## A service that cannot repeat a block

The replica asks its peers for 2 s, and then restores the newest snapshot below the block and replays. [Stored results](stored-results.md#a-response-that-the-replica-missed) rejected that for its cost after every kill,
and because a new group has no snapshot. Asking first limits it to crashes of nearly all replicas, and the state before the first message is now kept until a snapshot is certified.

Reading that state on the applier's thread hung a service that finishes a snapshot only after later blocks, which the contract allows. Each chunk now has a timeout.
Without the 2 s, a member replayed although its peers were about to repeat the block.

A block counts as missed only if it directly follows a stored result or starts the log. Otherwise a service without results would replay at each restart.

### A service that also refuses an earlier height: a limit

The Rust contract of `96fea77` restored snapshots only forward, so such a service follows it. Its only statement of a block's results is the response to the first `ApplyBlock`.
Take any protocol, and crash each replica after its service has committed the block and before the response is stored. The restarted replica then gets no results from that service, and its disk
is the same whatever they were. By induction no peer has them either, in any order of the members. A member that never applies the block learns nothing. So only a service with an empty state
can compute them again, and the contract has no call that resets one. The old test injected exactly these crashes, so no replica could pass it.

These options are reasoned, not built:

| Option | Result |
|---|---|
| Half of the members apply a block only after the others have stored its results | It covers one simultaneous crash, but not one per half. Both halves need `f + 1` members for a proof, so silent members force a timeout before every proof. The handshake does not show whether a service goes back, so every service without repeatable blocks would pay |
| Refuse such a service at the handshake | It stops services that `96fea77` allowed, where a restart erased all results anyway |
| Give it no further block until an operator resets it | The whole group admits nothing meanwhile, for results that nobody has seen and that the log still determines |
| **Continue, and recompute on request** (chosen) | `f + 1` members on new disks replay the log and prove the results, which needed no new code. A test shows it on processes. `stockade-service-check` now fails such a service |

A group that has pruned block 1 everywhere cannot recompute them this way.

## The height to withdraw from

With equal states and different results, all members sign a snapshot before they compare samples. A reset restored it, and `service_error` named height 24 instead of 15.

Holding each snapshot for a second would delay all of them, and a sample's verdict does not survive a restart. Stored certificates do: a result with a quorum's signatures is not one of a split.
The reset of a diverged service therefore skips the snapshots above results without such a certificate. If pruning forces one, the error names the first of those results.

## At most `f` holders and retired keys: not cured

Readiness now keeps a replaced disk from lowering the number of holders. What remains is a group with at most `f` archives that rotates all but `f` keys after the others have pruned.
To the current members, the archive's proof is then the same as one that it forged with leaked keys. Only evidence from before the rotation tells them apart. These options are reasoned, not built:

| Option | Result |
|---|---|
| Members sign a statement for whoever shows a proof with current keys | It costs `f + 1` verifications per window of the whole history and rotation at each member, and a request that carries a certificate. It fails for an archive that is down meanwhile, and for a backup |
| Pruning members keep one root per window | 36 bytes per 256 blocks, but every new disk must fetch them all from `f + 1` peers |
| The log orders a digest of the stored proofs | The complete cure: the summaries prove that block under any later keys, so it dates the proofs. It needs a second kind of proof in both libraries and in `stockade verify` |

Since the third exists, this is a known issue and no limit of the threat model.
