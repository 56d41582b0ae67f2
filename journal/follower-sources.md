# A follower shares the members' fetching

## Problem

The follower restated the members' rules without their fixes. Its backfill, its snapshot download and its requests for results each chose one source and waited for it, with timeouts of their own. Seven of 19 reproductions still failed after the backfill had been patched.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Gaps, damage and summaries | The members' `Reconciler`, over `GetHistoryPart`. It replaces four files and the lane check's adapter | More patches: the repair of a checkpoint needs confirmed records, which only the reconciler obtains |
| Anchors | Certificates and the chain of summaries | Also `f + 1` equal listings, as at a member: without TLS the network could then forge a block |
| Blocks that `0b23896e` left without a proof | A task of 60 lines that stores only proofs | A fourth purpose of the reconciler, which no member needs |
| The race against pruning | The members' pin | Pausing the head, as before: it made the follower unready, and still lost 140 to 300 messages |
| The head | A trial of 1.5 s with two streams | Switching at the second stream's first block: a hostile source then wins with one block. Two permanent streams: they halve a slow link |
| Who is tried beside a late source | A member | The next upstream: upstreams with equal disks stall together |
| Calls for parts | No timeout, and limits on duplicates | A timeout that doubles: it discards the bytes that have arrived |

## What failed

- The fetcher alone never finished a snapshot of 2 MB at 150 kB/s: it received 7.8 MB in 90 s. It frees a late request's slot and asks another holder, but the first call still occupies the link.
  A duplicate now waits for twice the fastest recent response, and no bulk call starts while `f + 1` members are late.
- On a link of 1.2 times the log's rate, the head's model stayed 3 s behind. It forgot that the link was slow as soon as the lag fell below 1.5 s, and each new trial cost more than it had gained. It now remembers that until it reaches a confirmed height.
- An upstream at 0.3 times the log's rate won its trial, since it lost only 1 s in it. The tolerance is now 0.5 s or one block.

## Models

The group model's seeds from 3,000,000 on have a follower with outages, empty disks and flipped bits, under the members' oracle and a bound on its disk use. The model replaces its stream.
`head_sources/tests.rs` runs the head's rules on a virtual clock.
