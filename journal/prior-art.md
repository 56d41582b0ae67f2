# Prior art: gossip and accountability

The question was which production mechanisms keep latency and memory flat while a third of a group misbehaves.
This entry condenses an earlier survey of source code, advisories and papers; the sources were not reopened for
it. Constants are the projects' defaults at the time of that survey. Nothing here was measured by us, and the
consequences are our inferences. The survey found no system that reports p99 within 20% under `f` hostile members:
most evaluations crash members and report means.

## Bounding adverts

| System | Mechanism | Verdict |
|---|---|---|
| Internet Computer, first design | Adverts go into per-peer tables without a count limit. | Rejected: memory follows the attacker's rate. |
| Internet Computer, since 2024 | The sender owns slots, and the receiver mirrors one table per peer. A newer advert overwrites an older one. Only ingress has a slot limit. | Taken, with a fixed size for every table. A lane is a hash chain, so one slot describes all of it. |
| Bitcoin Core, go-ethereum | At most 5,000 and 4,096 announcements per peer. | The per-peer bound is taken. Arbitrary ids are not: a flooder fills its table with invented ones. |
| Aptos Quorum Store | Each validator broadcasts its own batches under a per-author quota, and blocks name them. | Taken as lanes, so the leader carries no payload. |
| CometBFT mempool | Transactions are flooded. | Rejected: duplicates dominate the traffic. |

A shared queue undoes any per-peer table. Bitcoin Core once let junk evict a shared record of outstanding requests,
and once let an unrequested corrupt block erase other peers' download state. In Stockade a peer's input changes only
that peer's state.

## Choosing a holder

| System | Mechanism | Cost of a withholder |
|---|---|---|
| Internet Computer | One random advertiser, a 5 s deadline, no memory of failures. | 5 s on a third of the fetches if a third lie. |
| Bitcoin Core transactions | One outstanding request with a 60 s expiry. | The whole expiry. Block download went to three peers after a stalling attack. |
| go-ethereum | A 5 s timeout; an unanswered request keeps the peer's slot. | One timeout, but the staller gets no further requests meanwhile. |
| Sui | At most two peers per block, a 2 s timeout, and a sweep every 200 ms. | About one sweep. |
| Aptos | Five signers at once, and five more every 500 ms. | Small, for five times the traffic. |
| Commonware | Ranks peers by average latency and retries sequentially. | One timeout for each newly hostile peer. |
| Gossipsub | Samples adverts and penalizes those that nobody fulfils within 3 s. | Detection takes seconds. |

We combined four of these: the occupied slot from go-ethereum, two holders at once from Sui, ranking from Commonware,
and the sans-I/O scheduler with a model-based test from Bitcoin Core. The timer is a round trip instead of seconds.
Neither ranking nor hedging suffices alone; [fetching.md](fetching.md) has the figures. We rejected wide fan-out,
since it multiplies the all-honest traffic. We also rejected erasure-coded relay trees (Solana's Rotor, Celestia) for
ordinary batches: they add a hop, and at 40 members the owner can reach everyone directly.

Celestia's specification warns that eager re-requests feed congestion. Our first state sync reproduced that
([state-sync.md](state-sync.md)).

## Catching up

Sui separates bulk catch-up from live fetching and requests several ranges of commits in parallel. The Internet
Computer fetches chunks of about 1 MB from all advertisers, weighted towards idle ones. We took both. Reports from
other projects became tests:

| Report | Rule in Stockade |
|---|---|
| CometBFT: an unproven height claim kept restarted nodes syncing. | Claims select holders; only certificates set targets. |
| Simplex (Ava Labs), review finding: replayed real blocks bypassed the look-ahead window. | Windows apply to valid data too. |
| Commonware, review finding: one certificate caused many verifications. | One certificate check per requested response. |
| Commonware, review finding: local pruning made an honest reply look invalid. | A response that can no longer be verified is not invalid. |
| IOTA: random targets rarely held a scarce block. | Advertisers first; the search widens after refusals. |

## Accountability

| System | Trigger | Effect |
|---|---|---|
| CometBFT, Ethereum | Two conflicting signatures. | The application decides, or stake is slashed. |
| Internet Computer | Two proposals at one height. | That rank is disqualified at that height. |
| Polkadot | A proven offence. | Disabled for an era, at most a third at once. Slashing for being offline was dropped, since outages were mostly operational. |
| Sui | Scores computed from committed votes. | The worst 30% of stake lose their leader turns. |
| Aptos | `f + 1` timeout votes name an author whose data was missing. | The author temporarily loses the optimistic path. |
| Substrate, Lodestar, Commonware | A local score or one local observation. | A local ban. |
| PeerReview | Proof, or an unanswered challenge. | Proof exposes a node for good; silence only makes it suspected. |

Taken:

- Self-contained proofs of equivocation, one per culprit, because an equivocator can create any number of them.
- Tallies computed from the log, as in Sui, so that replicas agree without another protocol.
- PeerReview's distinction, extended by a middle class: faults that no correct member commits but only the receiver
  sees. Those need complaints from more than a third.
- A cap on automatic sanctions, as in Polkadot, and expiring demotion, as in Aptos.

Rejected:

- **Local bans.** Under latency, Substrate nodes banned each other and halted finality, and Lodestar nodes isolated
  themselves after dial timeouts.
- **Expulsion on timing evidence, at any threshold.** With `f` colluders, one honest complaint reaches a third, and a
  partitioned member is accused by everybody. Timing can only demote.
- **Relying on sanctions for speed.** Colluders can starve `f` honest replicas and never draw enough complaints, so
  quotas and alternate holders have to work without a verdict.
- **Judging leaders by failures or by throughput.** Aptos's weights count a late success as a success, and the
  thresholds shipped with Prime (2.5 times the expected turnaround) and Indy (a tenth of the backups' throughput)
  are far looser than 20%.
