# Finding results that other members contradict

The samples of the services' states [missed a wrong result](bugs/contradicted-result-stays-proven.md) of a late service. The replacement must find any difference, at any later time,
on both sides of a split, and `f` members must neither start nor end it. Only the last option was built; the others fail on these counts by reasoning.

| Option | Why not |
|---|---|
| Give fetched entries their chain heads | The peers still send only eight samples, so a service that is 9 s late is not compared |
| Act on `f + 1` contradicting signatures in a signing round, as a follower does | A contradicted member stops signing, so the side that notices first hides the split from the other. Members with different gaps sign different statements |
| Also act on stored certificates | A certificate outlasts its signers' withdrawal, so the right side would be stopped again by the last member that has it. It also needs the check against retired keys |
| End the finding when the peers no longer claim the result | Pruning and withdrawing look alike, so a wrong archive would recover once the others have pruned |
| **Unsigned roots, asked only for blocks without a quorum's certificate** | Chosen |

The link authenticates the answer, which is the trust that the samples have. A quorum's certificate settles a block without a request, so a healthy group sends nothing.
While fewer than a quorum of services run, each inspected window costs one more request per member, whose answer has one byte if the roots are equal.

The first version waited up to 5 s for every member in each window. In the model, silent members then let the newest windows starve the older ones. A round now ends
as soon as the members that have yet to answer could not complete a contradiction.

## What remains

- A late service's proof can be served until the comparison, which takes up to about 6 s. That needs more than `f` wrong services.
- A follower serves a proven result of either side until its next inspection of that block, which can take a minute.
- If the other side prunes a contradicted block without withdrawing it, its answer is "unknown", and an archive stays `diverged` until it withdraws that block or its findings are deleted.
