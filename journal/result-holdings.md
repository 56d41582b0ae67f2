# Who has a result: claims select peers, and answers decide

Six bugs had one cause. A member's claim, a list of at most 64 ranges, decided whom to ask, when to answer `pruned`, when to promote a learner and when to discard a disk.
The first needs a superset, the others a subset, and a peer without a link had no claim at all. Model testers lost up to 97% of an archive's results that way.

## Decision

A claim is a superset, and only selects peers. A new request, `holdings`, returns one of seven states per height of a window. `decide_denial` is the one rule for members, followers, learners and `drain`.
The request is the last phase of a job, and is sent only if something is still lacking and a client, a promotion or the end of the retries depends on it. A healthy group sends none.

The options below were rejected by reasoning, and none was built.

| Option | Why not |
|---|---|
| Keep a disconnected peer's last claim | A restart forgets it |
| Discount a claimant after a timeout | That is how the learner lost the results |
| An "undecided" claim until the service has recovered | Needed only if a claim can deny. Asking every member costs one round trip per denied read, and needs no new state in the inventory |
| Deny an unproven result after a signing round without a certificate | A member can apply the block between that round and its answer. Counting the members that could sign needs one round, which `drain` can make too |
| Treat a service that has yet to pass a block as unknown | A departing member whose service is down would block the promotion for ever, although it holds nothing |
| An exact list of all runs, in memory | It grows by a range for every other block of a service that gives results for some blocks only |
| Store the resultless blocks as ranges, bound to a signing id | The same growth, or a limit that forgets old blocks. A bitmap has a fixed size per window, and the summary digest in its checksum binds it to one history |
| Count one proven copy in `drain` | `f + 1` copies can sign again whatever happens to the keys, so the existing rule stays |

## Costs and limits

- A member that is down, or that falsely answers that it has a result, turns `pruned` into `unavailable`. It delays a demanded job by at most one timeout of 3 s, which the signing round has usually spent already.
- A hostile member that denies having a root can make a result that only `f` correct members have `pruned`. Those could not prove it without that member.
- A departing member that holds a proof with retired keys, or lies, blocks the promotion until `lost_members` names it.
- Readiness keeps its timeouts, and takes the own results below the newest 1,024 runs as complete, so that a start does not wait for a job per window. The background jobs still inspect those windows.
