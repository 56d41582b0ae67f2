# Journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the choice. An entry describes the code at the time
of its decision, and keeps the names of that time; [`docs/`](../docs) describes the present. The second column marks the decisions that a later one has replaced.
[`bugs/`](bugs) has one short entry per bug.

## Data path

| Entry | Status |
|---|---|
| [The coded data path](coded-data-path.md) | |
| [Serving members that the leader starves](recoded-slices.md) | |
| [Whole bodies for overloaded hosts](relay-exemption.md) | |
| [Commit votes through the leader, and vote repair](vote-collector.md) | |
| [Fetching from holders that may withhold](fetching.md) | |
| [One sync on a message's path](signing-reservation.md) | |
| [The signing reservation under real power cuts](power-cuts.md) | |
| [The wait above four hops, and three slots per block](seal-slots.md) | |
| [Batches of a replica that restarts from a stale disk](stale-disk-batches.md) | Continued by [signing-reservation](signing-reservation.md) |
| [Fewer tuning constants in dissemination](tuning-constants.md) | |
| [Prior art: gossip and accountability](prior-art.md) | |
| [The data path: lanes, adverts and attested summaries](data-path.md) | Its dissemination is superseded by [coded-data-path](coded-data-path.md) |
| [Latency: lossy links and the two waits](latency.md) | Its dissemination is superseded by [coded-data-path](coded-data-path.md) |
| [Optimistic lanes, certified lanes or plain pull](lane-designs.md) | Superseded by [coded-data-path](coded-data-path.md) |
| [Large messages and one busy entry replica](large-messages.md) | Superseded by [coded-data-path](coded-data-path.md) |
| [Busy lanes that skip members, and the lane window](skipped-members.md) | Superseded by [coded-data-path](coded-data-path.md) |
| [Heavy lanes, stalled leaders and the certified path](hostile-capacity.md) | Superseded by [coded-data-path](coded-data-path.md) |
| [Repair overload and busy lanes on lossy links](repair-overload.md) | Superseded by [coded-data-path](coded-data-path.md) |

## Leaders, epochs and sanctions

| Entry | Status |
|---|---|
| [Judging the leader by outcome](leader-outcome.md) | |
| [The evidence behind the leader's deadline](leader-deadline.md) | |
| [Which delays count against the leader](leader-attribution.md) | |
| [What a leader is timed for, and what it is allowed](leader-allowances.md) | Superseded by [leader-outcome](leader-outcome.md) |
| [Monitoring the leader on the coded data path](leader-monitoring.md) | Continued by [leader-allowances](leader-allowances.md) |
| [Leader changes, epoch changes and block time](leader-changes.md) | Its timing of the leader is superseded by [leader-monitoring](leader-monitoring.md) |
| [Scheduling epoch changes](epochs.md) | |
| [Sanctions as a function of the log](accountability.md) | |
| [Limiting a lane that bypasses admission](lane-limits.md) | |
| [Learners](learners.md) | |
| [Detecting a file copy of a data directory](file-copies.md) | |

## Load control and resources

| Entry | Status |
|---|---|
| [The leader's budget: established load and one delay controller](budget-controller.md) | Superseded by [allocation](allocation.md) |
| [One allocation, derived from the log](allocation.md) | |
| [Releasing the deduplication table evenly](table-release.md) | |
| [Admitting mixed lifetimes to the deduplication table](table-allowance.md) | |
| [Admission by the service's backlog](service-backlog.md) | Superseded by [service-shares](service-shares.md) |
| [Dividing the services' time](service-shares.md) | |
| [Pacing blocks by the hosts' CPU](host-pace.md) | Continued by [following-a-full-host](following-a-full-host.md) |
| [Following a full host that the quorum needs](following-a-full-host.md) | |
| [A slow needed host beside filler](slow-host-beside-filler.md) | |
| [Skewed bursts, and credit for fragments](skewed-bursts.md) | |
| [A share for large messages beside filler](large-message-shares.md) | |
| [Signing only what is being ordered](deferred-sealing.md) | |
| [Overload](overload.md) | |
| [Saturation and overload of a CPU-limited group](saturation.md) | |
| [The declared memory cap, and the memory under overload](memory-cap.md) | |
| [The replica's threads, wake-ups and allocator](event-loop.md) | |
| [Where a replica's CPU goes](cpu-account.md) | |
| [CPU of the coded data path](coded-path-cpu.md) | |
| [Packets, system calls and wake-ups at long block intervals](wakeups-on-small-hosts.md) | |
| [Waking when a quorum is due](planned-wakeups.md) | |
| [Large bodies on several threads](parallel-bodies.md) | |
| [Small hosts and the leader's budget](small-hosts.md) | Its budget is superseded by [budget-controller](budget-controller.md) |
| [CPU per replica at 40 members](cpu.md) | Measured before [coded-data-path](coded-data-path.md) |
| [Floods and filler at 40 members](floods.md) | Measured before [coded-data-path](coded-data-path.md) |
| [The price of floods](flood-prices.md) | |
| [The size of a proposal](proposal-size.md) | |

## Catch-up and snapshots

| Entry | Status |
|---|---|
| [Catch-up as a state machine](catch-up-modes.md) | |
| [One reconciler for missing, damaged and unconfirmed blocks](one-reconciler.md) | |
| [Snapshots stay while they are in use](snapshot-pin.md) | |
| [Summaries across a gap](gap-summaries.md) | |
| [Filling a gap while the members prune it](racing-the-pruning.md) | |
| [A follower shares the members' fetching](follower-sources.md) | |
| [Pins at the end of an archive's range](gap-pins.md) | |
| [A replay that does not gain on the group](slow-replay.md) | |
| [Catch-up under a load of large messages](catch-up-rate.md) | |
| [Services and certified snapshots](snapshots.md) | |
| [Catch-up and state sync](state-sync.md) | Partly superseded by [catch-up-modes](catch-up-modes.md) and [one-reconciler](one-reconciler.md) |
| [Retained blocks after a snapshot](retained-blocks.md) | Its fetcher is superseded by [one-reconciler](one-reconciler.md) |

## Storage and disaster recovery

| Entry | Status |
|---|---|
| [A log with gaps](log-with-gaps.md) | |
| [One `fdatasync` per sync](storage-sync.md) | Continued by [writer-per-block](writer-per-block.md) |
| [One wake-up of the writer per block, and the remaining waits](writer-per-block.md) | |
| [Start-up, indexes and damage](storage-indexes.md) | |
| [A scrub that covers the whole log](scrub-position.md) | |
| [Storage: hostile hosts, abandoned forks and blocks below a snapshot](storage-faults.md) | Its blocks below a snapshot are superseded by [log-with-gaps](log-with-gaps.md) |
| [How a backup shows that it is complete](complete-backups.md) | |
| [A recovery keeps the union of its sources](union-of-backups.md) | |
| [Recovering a group that lost more than `f` disks](disaster-recovery.md) | Its merge of backups is superseded by [union-of-backups](union-of-backups.md) |
| [The read lease](read-lease.md) | |

## Transport

| Entry | Status |
|---|---|
| [Transport: congestion control](transport-congestion.md) | |
| [Transport: CPU per packet and per wake-up](transport-cpu.md) | |
| [Transport: datagram packets beside QUIC](transport-datagram-packets.md) | |
| [Transport: one link per member, and quotas that a peer cannot evade](transport-links.md) | |
| [Transport: bounds inside quinn](transport-memory-inside-quinn.md) | |
| [Transport: parity for protected frames](transport-parity.md) | |
| [Packets and bytes per block](packets-per-block.md) | |

## API and clients

| Entry | Status |
|---|---|
| [The API server](api.md) | |
| [Layers of the API](api-layers.md) | |
| [Memory that API clients can cause](api-memory.md) | Continued by [api-connections](api-connections.md) |
| [Ten thousand connections](api-connections.md) | |
| [Refusing the heaviest client](fair-admission.md) | |
| [Read barriers without blocks](read-quorum.md) | |
| [Followers](followers.md) | |
| [Late members and silent connections](client-failover.md) | Continued by [client-copies](client-copies.md) |
| [Copies for an avoided entry replica](client-copies.md) | |
| [How a client knows that a block is recent](block-clock.md) | |
| [Readiness and negative answers](health.md) | |
| [Answers without a proof](negative-answers.md) | |
| [The client's hedging and cost](client.md) | |
| [The Python checker and client](python-tools.md) | |
| [What else users wait for](interfaces.md) | |

## Services

| Entry | Status |
|---|---|
| [Result proofs](result-proofs.md) | |
| [Who has a result](result-holdings.md) | |
| [When a served proof is stored](storing-recent-proofs.md) | |
| [Restoring each Python snapshot before it is complete](restore-check.md) | |
| [Finding results that other members contradict](contradicted-results.md) | |
| [Withdrawing only the wrong results](suspended-results.md) | |
| [Keeping what recomputes missed results](replay-pin.md) | |
| [Digests of the kept results in the log](stated-digests.md) | |
| [The cost of results](result-cost.md) | |
| [Durability of results](result-durability.md) | Its last section is superseded by [kept-roots](kept-roots.md) |
| [Roots of pruned results](kept-roots.md) | |
| [Shared subscription pages](shared-pages.md) | |
| [Stored results](stored-results.md) | Its rule for syncing and its append-only store are superseded by [result-proofs](result-proofs.md) |
| [Service results and divergence](service-results.md) | Its results in memory are superseded by [stored-results](stored-results.md) |
| [Service-defined artifacts](service-artifacts.md) | |
| [A conformance check for gRPC services](service-conformance.md) | |
| [`stockade-service` has one schema](service-schema.md) | |
| [Services on different SQLite versions](service-sqlite-versions.md) | |
| [Service versions, and where a group parameter is stored](service-versions.md) | |

## Operations

| Entry | Status |
|---|---|
| [Draining, and what operators can conclude from replicas' views](drain.md) | |
| [Operations that cannot cost the quorum](safe-operations.md) | |
| [The safety margin, and the copies of a disk](spare-votes.md) | |
| [Telling that a host is too small](host-size.md) | |
| [Setting up a fleet from a manifest](fleet-manifest.md) | |
| [Four security limits that remain](security-limits-that-remain.md) | |

## Tests and code

| Entry | Status |
|---|---|
| [The deterministic simulator](simulator.md) | |
| [Testing the coded data path](simulator-coded-path.md) | |
| [The simulator's one-core host](slow-host-model.md) | |
| [Model check of the voting rules](model-check.md) | |
| [Planted bugs that survive renames](planted-bugs.md) | |
| [The time of `.ci/run`](test-time.md) | |
| [The time and reliability of the checks](test-build.md) | Continued by [test-time](test-time.md) |
| [Do the regression tests fail on the faulty release?](regression-evidence.md) | |
| [How the runner checks the promises](testbed-checks.md) | |
| [Corrections to the testbed's rules](testbed-corrections.md) | |
| [Review of checks that were loosened for the coded data path](testbed-check-review.md) | |
| [Attacking the coded data path](testbed-coded-path.md) | |
| [The link emulator](testbed-emulator.md) | |
| [Scenarios for hostile leaders and filler](hostile-leader-scenarios.md) | |
| [Searching for worse attacks](attack-search.md) | |
| [Every run behind the table of targets](target-runs.md) | |
| [Earlier figures](earlier-figures.md) | Superseded by [target-runs](target-runs.md) |
| [The new rules on real processes](real-runs-under-attack.md) | |
| [Auditing a group that prunes](pruned-audit.md) | |
| [Names and exports](code-vocabulary.md) | |

## Measurements and independent checks

| Entry | Status |
|---|---|
| [What the fixes of losses and halts cost](cost-of-fixes.md) | |
| [Forty members on real processes](reference-runs.md) | |
| [Where the time goes](where-the-time-goes.md) | |
| [Earlier runs on many hosts](earlier-host-runs.md) | Superseded by [where-the-time-goes](where-the-time-goes.md) |
| [Is the tail worse than the release's?](tail-against-release.md) | |
| [Real machines: what broke at each size](fleet.md) | |
| [Other systems, side by side](peers.md) | |
| [The baseline commit](baseline.md) | |
| [Figures of the lane path](lane-path-figures.md) | Superseded by [reference-runs](reference-runs.md) |
| [Attacks and the defences that they forced](attacks.md) | Its defences are superseded by [coded-data-path](coded-data-path.md) |
| [Independent check of the promises](promise-check.md) | |
| [Independent check of the coded data path](promise-check-coded-path.md) | |
| [Independent check of `1202eca`](promise-check-final.md) | |
| [Independent check with hostile members and power loss](promise-check-all-promises.md) | |
| [Independent check of results and followers](promise-check-results.md) | |
| [An independent attempt to break the promises](independent-attack.md) | |
| [A second independent attempt to break the promises](independent-attack-2.md) | |
| [An independent attempt to break the promises on the coded data path](independent-attack-coded-path.md) | |
| [Leads that break no promise](refuted-leads.md) | |
| [Losses that were examined and not fixed](remaining-losses.md) | |
