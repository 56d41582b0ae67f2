# Independent check of results, service versions, subscriptions and followers

A model tester that wrote none of the product listed the promises, recorded what clients sent and received while real processes failed, and checked
each record offline. All verdicts are model-labelled. The Python driver is not in the repository. It ran on the commits from `17af7aa5` to `8bbc8822`.

**No correct member or follower served a wrong, missing or reordered message or a wrong result, and no forged proof was accepted.** The check found [five bugs](#bugs):
three false `pruned` answers, one loss of proofs, and libraries that accepted an abandoned history. They are fixed, and their schedules pass. The fifth remains [for a group's first results](#when-a-member-answers-pruned).

## Promises and checks

| Source | Promise | Check |
|---|---|---|
| Services, protocol | One result per message for ever, with a proof that verifies offline | Every proof passes the tester's verifier, and every result, with or without a proof, equals the model's. One above 64 KiB is an error in its message |
| Services | Results survive crashes and lost disks, and are signed again after a change of keys | In a final audit, each correct node serves all that it retains with `f + 1` current keys, and a library gets a quorum's proof where the archive's has fewer |
| Threat model | `f` members cannot make a client, a follower or `stockade verify` accept a wrong result, or mark a service as diverged | The same comparison beside false services and forging mocks. Every root that a correct member signs on request, also of pruned blocks, equals the model's |
| Services | A block is applied under its version, epoch and members. Activation needs a quorum, and a service without the version stops | Each service's calls are compared with the verified epochs. With `q - 1` upgraded services the proposal is refused. A late service states `unsupported_version` |
| Clients, API | A page or subscription has no gap, repeat or reordering | Consecutive indexes with one id each, in plain gRPC streams, JSON pages, the Python library and `stockade subscribe` |
| API, followers | `unknown`, an empty page and a query cover every earlier receipt | Compared with the receipts that preceded the request, without slack |
| API, followers, clients | `pruned` is true | It fails within the node's stated ranges or retention, for a result that a reachable member has, and at a library while a holder exists |
| Followers, threat model | Nothing abandoned is served after a recovery | No read that starts after the last signature returns a lost block. A follower with such blocks exits, and one that is behind stores none from its upstream |
| Followers | It states a gap, fills it later, serves only results that members have signed, and its backup restores an archive | One schedule each, and the audit |
| The ledger | Value moves between two groups exactly once | Both proven logs are compared with a model: one import per accepted export, none for another, and equal balances |
| Changelog | A client of `96fea77` keeps working | Its Python library submits, subscribes, queries and reads results across a key rotation |

## Method

- **Groups** have 4 or 7 members, and up to five followers: with a service, behind another follower, and behind a mock. Members mostly keep 11 to 15 s beside one archive, and take a snapshot every 100 blocks.
  The load averages 10 to 350 messages/s of up to 2 MiB. Clients keep starting again from the genesis group file.
- **The service** hashes every message id and version into its state, so one wrong input changes all later results. Instances keep their state in memory, or store it without a sync, with or without repeatable blocks.
- **The verifier** is written from the protocol page, and agrees with all 48 receipts and results of the test vectors.
- **Faults** hit one, two or all members, and each follower independently: kills, pauses, cuts, old and empty disks, and kills, pauses and resets of services.
- **Power loss.** A preloaded library logs the previous content of each write, and each completed sync, which it delays by up to 8 or 40 ms. After the kill, all or a random half of the unsynced sectors get that content back,
  also those that an earlier process wrote.
- **Hostile members** have a false service with a correct state digest. In some runs they use a patched binary that ignores its divergence, claims every result and corrupts a third of its signatures.
- **Mocks** take the place of those members' APIs and of a follower's upstreams. They omit, repeat, swap, alter, replay and stall responses, hide epochs, and sign false results with `f` keys and one retired key.

| Schedules | What happens |
|---|---|
| `faults`, `false_services`, `power_loss`, `versions`, `subscribers` | Random faults across key rotations, activations in both directions and a lossless recovery; eight subscribers per node |
| `lossy_recovery`, `abandoned_history`, `long_outage` | All disks are lost, also with an abandoned activation; a mock serves the whole lost history; the group is down for longer than its retention |
| `retired_keys`, `replaced_members`, `archive_service_outage`, `few_services` | One archive or follower holds results while every key, disk or member is replaced, or while services are down |
| `crash_during_block`, `recomputed_results`, `repaired_service` | All replicas crash while their services answer; the documented procedures for missed results and for a diverged service |
| `follower_gap`, `follower_backup`, `unfetched_result`, `stalling_upstream`, `retired_key_upstream`, `false_follower_service`, `history_follower_outage` | One promise about followers each |
| `ledgers`, `old_client` | Two ledgers across two key rotations and a recovery, with repeated and forged imports; the library of `96fea77` |

## Counts

122 runs of 25 schedules, without the controls. 98 held every check. The others showed the bugs below, the known issues before their fixes, or errors of the driver.

| | Count |
|---|---|
| Messages; results compared with the model; signed roots compared | 802,706; 10,023,665; 219,578 |
| Pages of plain subscriptions; `pruned` answers; queries | 653,389; 29,668; 40,344 |
| Kills of a replica or follower, of which power cuts; unsynced bytes dropped | 3,650, 1,340; 81 MB |
| Pauses; cuts; empty disks; old disks; service resets | 409; 456; 336; 165; 298 |
| Key rotations; first activations | 90; 24 |
| False or stalled responses of mocks, and refused imports; forgeries that `stockade verify` refused | 62,444; 17,704 |
| Accepted exports of the ledger | 1,423 |

## Can the checks fail?

| Control | Outcome |
|---|---|
| 37 faults are planted in three records | All are reported |
| The mocks get `f + 1` current keys | The Python library, a follower and `stockade verify` accept their forgeries, and the checker reports them. So the forgeries fail only for their signers |
| Syncs of result segments have no effect | Power cuts lose results, and the audit fails |
| The known issues about lost results, before their fixes | Those about retired keys, a missing quorum and a crash during a block, which is now a stated limit, are reproduced. The missing quorum left 59 of 420 exports unimported after an ordinary key rotation |

## Bugs

| Found on | Bug | Trigger | State |
|---|---|---|---|
| `17af7aa5` | A follower answered `pruned` for a result that every member had | One failed fetch, for a block more than 64 behind the head: members restart, or the upstream is slow | Fixed by `86fde1a6` |
| `17af7aa5` | The results of 166 messages never got a proof | After a recovery from one backup, the pruning members computed its last results again, and pruned them 2 s later | Fixed by the [kept roots](kept-roots.md) |
| `5040048d` | [Both libraries returned abandoned messages](bugs/library-accepts-abandoned-history.md) with proven results | A recovery that loses messages, an earlier group file, and one hostile source | Fixed by `cb27d170` |
| `a14e4a24` | Both libraries reported history as `pruned`, and ended their subscriptions | The only holder is a configured follower, which restarts or pauses | Fixed by `8a672bcf` |
| `32e3f0fc` | A ready member answered `pruned` for a result that it served a few seconds later | All replicas crash during a block, the services repeat no block, and another member has yet to compute the result again from a snapshot. Seen in 3 of the last 5 runs, and by no library | [Fixed](#when-a-member-answers-pruned), except for a group's first results |

These match the documents, but may surprise:

- One hostile member that accepts connections without answering makes `recovery sign` refuse until it is stopped or unreachable.
- After a recovery, a source with the abandoned history can end a new subscription of a client with an earlier group file as `HistoryReplaced`.
- A new `stockade subscribe` exits if no member accepts a connection.

## When a member answers `pruned`

A member answered `pruned` after one failed fetch. It now uses the followers' rule: `unavailable` until a quorum has passed the index and nobody claims the result.
A member's claim includes the results that it has yet to compute, so a quorum of inventories without the index shows both. A field with the passed index was rejected, since it would change the inventory with every block.
`crash_during_block` failed in 6 of 8 runs before the change, and in 0 of 8 after it, with release builds and one seed.

- A member without any stored result claims nothing, and so counts as having passed every index. A group's first results can therefore still get a [false `pruned`](../docs/known-issues.md#lost-data).
  If such a member claimed every index, its peers would request the whole history from it after an upgrade. That option was not built.
- A result that nobody has stays `unavailable` while a hostile member claims it, or while a member with over 64 ranges has merged its gap. Pruned blocks and results are not affected.

## Errors of the driver

Five runs failed or ended early because of the driver. Two broke a documented precondition of `recovery sign` and `replica init`. One expected a refused activation although a hostile member's claim completed the quorum.
One called a library's `pruned` false for the lookup of an abandoned message, which pruning members cannot deny. That cause was inferred from the error's text, and the corrected check passed with the same seed.
Once the libraries waited for a stopped follower, its outage outlasted the retention and left it a real gap. That schedule now makes its calls concurrently, and still fails on the commit before the fix.

## After the last fixes

The set of 18 runs was repeated on a release build of `d8cbb12c`, the last change of the code, and all passed.
Shortly before, one of four runs of the recomputation ended early, because `drain --discard-disk` found too few ready holders of 15 indexes. That refusal was not traced.

## Not covered

- Every figure of speed, including back-pressure and the cost of subscribers. The machine had a load average of 30 to 300 on 32 cores, and most runs used a build with little optimization.
- TLS, artifacts, full or damaged disks, wrong clocks, groups above 7 members, an embedded Rust service, and an upgrade of stored data.
- A power loss keeps every directory operation, and does not affect the ledger's SQLite files or the offline commands.
- Hostile members forge certificates only through the client API. Between members they send false results and invalid signatures, but no crafted report of roots.
- The Rust library is used only through the `stockade` command. `stockade verify` refused about a tenth of the true results, which no check examines. The 12 refusals that were read named an outage or an unknown epoch.
- The two remaining known issues about lost results were not reproduced.
