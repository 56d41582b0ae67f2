# `doctor` did not name an exhausted rejoin quota

Noted by a model after the quota was added. Such a member stayed without a vote, and only its own log said that it needs `--reinstate`.

**Cause.** The status document did not contain the quota.

**Fix.** Every replica's `warnings` name each such member and the command, so `doctor` and the status page show them. Checked on real processes, with a build whose quota was 1.

**Cost.** The group is `degraded` from the 30th excess rejoin until the reinstatement, even while that member votes.

**Test.** `reports_an_exhausted_rejoin_quota_until_the_reinstatement`.
