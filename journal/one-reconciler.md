# One reconciler for missing, damaged and unconfirmed blocks

## Problem

Four fetchers filled the log below the head: a backfill and a repair from `f + 1` holders, and a fallback of each for one holder. Each assumed one shape of loss, and the known issues sat between them.
After one flipped bit in a record of the only archive, a new archive was ready with 0 of 20 intact messages. A learner was promoted without batches that only the departing member had, or waited for ever for a record
that both had lost. A response that took 11 s was discarded in every attempt. Once a restore left a gap, no fetcher could reach the range below it.

The common cause: a block's record was the only carrier of the chain of summaries, a block was fetched whole or not at all, and a holder had no way to say "I cannot read this".

## Design

`docs/architecture.md` has the steps. These are the choices within them.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to learn what the disk has | A query that the driver answers after the earlier writes. It is also the acknowledgment that bounds unwritten data | A periodic list of damaged blocks with their anchors: it cannot describe millions of unconfirmed heights, or which batches are intact |
| Whom to ask | Every linked peer, for a listing | Only claimants: an inventory omits damaged blocks, which are the ones whose batches must be merged. Claims now only let a pass skip heights |
| One queue or several | The same task three times, for damage, gaps and confirmations | One pass: a repair would wait hours for a backfill. Restarting it at each new damage would let a scrub starve the backfill |
| When to store a batch | With its block, in descending order, when the block is complete or no holder is left | On arrival: blocks would finish out of order, and each hole costs one of storage's 1,024 ranges. A crash now loses at most 8 MiB of fetched data, which is fetched again |
| Timeouts | A debt per holder: waiting adds to it, and data pays it at 100 kB/s | A timeout per response: a hostile holder answers just in time, and sets the rate |
| Two different unconfirmed records | The new one must keep every readable message and add one | The newest wins: a hostile holder could hide a sole copy. The first wins: it could block the true record's batches with one false, unreadable lane |
| The head of a restored snapshot as an anchor | Not built | The next block, a certificate of the current epoch, or `f + 1` listings prove the same summary |

**Lane starts.** A holder could repeat earlier batches up to the header's `backlog_bytes`. The plan was to require that a record's charges equal what the block adds to the backlog of the preceding header.
That refuses true records: the offsets of a forked lane need not continue its previous tip. The check has three results instead. If the preceding header has the lane, the batch count is exact, and a wrong one is refused.
Equal sizes prove the rest. Anything else uses a quota of 64 blocks per holder, which refills by one per minute, since a fixed quota would leave the 65th forked block unfetched for ever.
Each lost record of a holder is a missing preceding header, so its 65th one stalled a correct transfer. A complete block that is no larger than its proven messages with one batch each now
needs no quota. Exempting each block whose predecessor the holder does not list was rejected: a hostile holder could pad every second block.

**Incomplete blocks have no quota any more.** An archive can have more than 64 damaged blocks. Removing the limit first opened a hole, found by rereading: below a batch that it calls unreadable, a holder can invent batches and
governance entries. Each present batch must now fit its listed offsets, and the record must fit the block's charges.

**Proofs of a stalled replay.** A response with headers had one certificate for 32 blocks, which was stored with the last. A replay that stalled in between left up to 31 blocks that could be neither read nor backed up.

- Requesting a certificate after the stall fails if the source has died, which is the case that matters.
- Sending every certificate costs 32 times the signature checks, and a holder that has itself fetched the blocks has only one in 16.
- Delivering only whole ranges would discard intact blocks, and a range can exceed the memory bound.
- Chosen: the response also has the summaries, 124 bytes per block, and the replica stores them with the certificate before the first block.

## The group model

`history/tests/group_model` runs four to seven `CatchUp` instances with the real fetcher and storage. It injects outages, empty disks, flipped bits, slow uplinks and learners, beside up to `f` hostile members of six kinds.
It has one epoch, so retired keys are covered only by `certificate_of_retired_keys_is_no_anchor`.

It was written with the reconciler, and cannot run against the old fetchers. Four planted bugs stand for them. Its 24 default seeds found three at once: one holder confirms a record, a silent holder counts as exhausted,
and a replay stores no proof. They missed an unverified record until the oracle also compared expiries.

Of 200 further seeds, one failed, 157. The only correct holder's uplink of 30 kB/s was below the rate of the log, and a hostile member claimed every block, so fewer than `f + 1` peers stated a gap and no snapshot was downloaded.
`slow-replay.md` has the fix.

The simulator's seed 1000001136 found that a silent member's timeout doubled even in passes that obtained items from others, which delayed a promotion by 5, 10 and 20 s. Such a pass now resets the timeouts.
A new claim does not, since a hostile member could then deny a slow holder its time.

Seed 1000111 of the model found that a pass kept storing blocks that had expired meanwhile, below a certificate that was just pruned. It now discards the jobs below its lowest target.

## Measurement

A new archive restored a snapshot, and then fetched 150 MB in 359 blocks from the only other archive. Four release processes shared a busy host, on loopback and tmpfs, with `transport.sync_bytes_per_s` = 200000000.
The time includes the holder's start. The runs alternated.

| Version | Seconds |
|---|---|
| `96fea77`, which waits 5 s before it asks a single holder | 10.8, 10.8, 11.0 |
| The reconciler | 4.2, 4.4, 4.2 |

The reconciler was estimated at 450 lines, and is larger than the four fetchers: it has 2021 lines with the serving side, against about 1,370.
