# After one failed sync of results, a member stayed `failing` until an operator restarted it

Found by a model tester in a design review.

**Cause and fix.** The failure is permanent, since a later sync can succeed without the lost pages, yet the write was retried for ever. The node now exits with an error, as after a failed sync of its log.

**Test.** `failed_sync_of_results_stops_the_replica`.
