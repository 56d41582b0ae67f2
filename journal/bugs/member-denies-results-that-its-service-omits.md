# A member answers `not_found` for a result that the others have

**Found by** the developers, who had listed it as a known issue.

**Cause.** If its own service gave no results for a block, a member denied them without asking its peers, until it had fetched them.

**Fix.** It asks them if `f + 1` claim that index. That costs a round trip for a block without results, if the previous block had some, or the members' claims have merged that gap.

**What remains.** A claim follows the first result after such a block by up to 250 ms, within which the member still answers `not_found`.

**Test.** `member_whose_service_omits_the_results_of_the_others_does_not_deny_them`.
