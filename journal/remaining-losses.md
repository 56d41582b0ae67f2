# Losses that were examined and not fixed

Each has a row in the known issues. None of these options was built.

| Loss | Option | Why not |
|---|---|---|
| The proofs at the end of a follower's or a backup's range, if its gap outlasts the summaries and roots | [Pin](gap-pins.md) its last height, as for an archive | No member knows that height. A follower could state it, but anyone can be one, so any client could evict its pin |
| `pruned` instead of `not_found`, once only an archive remembers that a block had no results | Let its learner copy that | A hostile archive could then make a correct member deny a lost result, and both would be `f + 1`. With [the members' answers](bugs/pruning-forgets-resultless-blocks.md), it takes the replacement of all their disks |
| A suspended result in a window that has a wrong one, after the others have pruned the roots | Withdraw the window | Their statement shows only that some block differs. The right ones can have a proof of `f + 1` keys, so `unavailable` is the true answer |
| `unavailable` instead of `pruned` while one member falsely states a result | Discount it after a time | A slow holder looks the same, and [that lost results before](result-holdings.md) |
| An admitted message that delivery skips because hostile lanes fill the pool | [Take entries from the pool first](bugs/admitted-messages-dropped.md) | An entry's origin depends on entries that have expired since, so a start cannot derive it from the retained blocks. Each block's record would need it, and no digest covers a record. Its caller gets `outcome_unknown`, so nothing confirmed is lost |

A holder can name the wrong lane of a message that was ordered twice. Covering that in the summary would change every receipt, and is unnecessary:
the only answer with an entry replica is a service's block, and [no service gets an unconfirmed record](bugs/service-applies-unconfirmed-record.md).
