# Summaries across a gap

## Problem

The only archive was down for longer than the others' retention, and came back with a gap. One later key rotation made 116 of the 535 messages below that gap
`unavailable` to `stockade subscribe`, and three rotations did so for two whole ranges. A model tester found it on processes. A certificate that needs retired keys counts only with a chain of
summaries to the epoch's closing block, and the gap broke that chain. Other archives refused the range for the same reason.

## Options

Only the first was built. The others were rejected by reasoning.

| Option | Cost | Result |
|---|---|---|
| Pruning members keep the summaries of pruned blocks, and the archive fetches them | 124 bytes per block, up to 1 GiB | Chosen. It needs no new trust: a summary counts only if its child states its digest, so one holder suffices. A key may change before, during or after the outage |
| The same without a limit | 430 MB a day at 40 blocks/s | A pruning member's disk would no longer be bounded |
| `f + 1` members verify and keep the digest at the end of another member's range | 40 bytes per gap; a new request, file and client call; each successor must inherit it | It covers any outage, but not a rotation during the outage, after which nobody can verify the digest. It would complement the chosen option |
| Order the range's last certificate in the log, as a timestamp | A new record kind | The same limit, and a change of the consensus rules |
| Members keep every 64th digest for ever | 0.5 bytes per block | Up to 63 blocks below the gap stay unproven, and replacements lose the digests |
| A client option that accepts such certificates | None | A quorum of leaked keys could forge any message |

## What it took

- The reconciler already stored the summaries of blocks that no peer offers. Each retry would have listed the whole gap again, every 30 s for ever. A pass now leaves the chain where no record is
  offered, unless some peer has not yet answered a whole pass.
- `GetBlockRange` returned summaries only with a certificate at most 1,024 heights above them, and a gap has none. With `allow_uncertified` it returns them alone.
- A backup copied 1,024 summaries below each range, and a restore onto a log copied none. Both now take the whole run.
- Low space deletes the kept summaries. Otherwise an upgrade could leave a tightly sized disk busy for ever.

The tester's script, with four gaps and three rotations under load, then passed in one run: the client read all five ranges, and a new archive copied them.

## What remains

The limit is 8.6 million blocks: 60 hours beyond `retention_s` at 40 blocks/s, and 100 days in an idle log. The fetch takes one round trip per 256 heights, and was not timed at that size.
The summaries of a gap have one copy per archive. For members, [pins](gap-pins.md) have since lifted the limit.
