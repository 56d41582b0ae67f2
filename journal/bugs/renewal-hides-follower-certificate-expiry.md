# A renewal ended a follower's certificate alert, and the follower stopped at the old expiry

Found by two model testers, with certificates issued under `faketime`.

**Cause.** SIGHUP reloaded only the API's files, and the metric had only their expiry.

**Fix.** SIGHUP loads the API's and the upstream files together or not at all, and the metric has the earlier expiry. Later calls open new connections; a stream keeps its connection until the member closes it at the old expiry.
A request for a restart in `apply` was rejected: it would not help a follower without a manifest.

**Cost.** `FollowerConfig::upstream_tls` names files instead of holding a `ClientTlsConfig`.

**Test.** `follower_calls_the_members_with_a_reloaded_certificate`.
