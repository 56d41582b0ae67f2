# Roots of pruned results

## Problem

A result needs `f + 1` current keys, and only its holders could sign it. With one archive beside members that prune, two ordinary events made a result unprovable for ever:

- All but `f` keys of its certificate were replaced.
- The archive's service was down until the others had pruned the block, so it never got a certificate.

A model tester found a third on processes. After a recovery from one backup, all services computed the backup's last results again, and three members pruned them 2 s after the start, before any certificate.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| The log orders a digest of each member's certificates | It dates them, so it also survives the loss of all other disks. But a follower has no lane, a late service has no certificate to date, and both libraries and `stockade verify` need a second kind of proof, with a chain of summaries |
| The next epoch states such digests | The proof would be short and offline. It has the first two flaws, and changes the governance rules, the epoch format and the snapshots |
| One accumulator over all roots | Constant space, but members with different gaps have [no agreed way](stored-results.md#the-chain) to get its head, and one lost block changes every later digest |
| Members keep every block's root | 250 MB a day at 40 blocks/s, which each new disk must fetch |
| **Members keep the roots as long as the summaries, and one statement per window for ever** (chosen) | 1.2 MB a day. A statement already covers any list of blocks, so proofs and verifiers do not change |

A signature now means that the signer once had these results, or that `f + 1` members told it so. No verifier relied on more.

## What it took

- The statement alone needs every root of its window, which a holder lacks at each end of its log. The roots of single blocks cover that, and the holder fetches them while they exist.
- Members can each lack another block of a window, so that no `f + 1` statements are equal. A member that sees `f + 1` other statements fetches the roots on which `f + 1` agree, and the one with more blocks wins.
- The first version kept only roots with a certificate, so that a diverged member would forget its wrong results. A model tester's recovery still failed: its two required snapshots do not wait for proofs.
  Holding the pruning would need a timeout, after which the same loss returns. The retention thread now keeps the remaining roots first, unless the service is diverged.
- The first trigger for fetching a window's roots was the comparison alone. It ran before the holder had any result of that window, and never again. Each inspection now checks it.
- `f` hostile members and one retired key are `f + 1` reports for a member that has missed an epoch. A round therefore ends only while a quorum states no later epoch. That is [not enough](bugs/stale-member-signs-false-results.md) if `f` correct members have missed it.
- A model tester found two ways to lose statements. A failed `open`, as without a free file descriptor, made a file count as empty, so the next record replaced its 2,048 statements.
  And if `f` peers lied while correct ones answered a second late, a new disk recorded the page as compared, and only its scrub asked again, days later for a late page. Readiness cannot wait for those peers, but the pass is now repeated.
  That costs a pass every 10 s while a member is down and at most `f` others report a window that this member lacks.
- The old test replaced six of seven disks at once in order to model pruning. Only the first two options could pass it, so it remains an expected failure under another name.

## What remains

All but `f` disks and keys could be lost together, which the [digests in the log](stated-digests.md) now cover. A gap could outlast the roots, which [pins](gap-pins.md) prevent for members.

A new disk asks every peer for each page of 2,048 statements, one page per round trip: by calculation 2,400 pages of 90 kB after a year at 40 blocks/s. That was not timed.
