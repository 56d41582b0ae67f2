# A follower answered queries from a service's abandoned state

Found by a model tester. After a recovery had abandoned a follower's last blocks, it was started with an empty directory, as the manual said. Its service kept its state, and the follower was ready and answered queries wrongly.

**Cause.** A service reports only a height, and the new log had passed it. Followers compare only results, which were equal.

**Fix.** A follower that starts with an empty log, with or without a service, and a restore into an empty follower directory write `unchecked-service.json`. While that file exists, a service whose height is above the kept blocks of a recovery is `foreign`. Any other height deletes it. A block digest in the service contract would be exact, but would need a change of every service. Members compare state digests, and one member's answer convinces no client, so they keep their services.

**Test.** `new_follower_refuses_a_service_state_that_may_include_abandoned_blocks`.

**Cost.** In a group that has ever been recovered, a follower that loses only its data directory needs a reset of its service, or the deletion of that file.
