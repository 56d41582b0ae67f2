# A follower's service without results was `diverged` after any replay

Found by a model tester of the clients, on real processes. The members' service gave results, and the follower ran an indexer that gave none. A reset did not help.

**Cause.** The follower copies the members' results. The recorder took "no results" for a block with a copied entry as a differing replay. A member whose service had yet to gain results had the same fault.

**Fix.** Only results that the replica's own service has stored can be contradicted by their omission.

**Test.** `service_without_results_replays_blocks_whose_results_its_follower_has_copied`.
