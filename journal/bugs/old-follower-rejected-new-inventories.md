# A follower of 0b23896e lost the results of upgraded members

Found by a model tester, before a release: after the members' upgrade, the follower copied no result, stayed `healthy`, and the members pruned those results.

**Cause.** Field 4 of `InventoryResponse` had been removed. The old client decodes it as Borsh ranges, and rejects the whole inventory if it has no bytes.

**Fix.** Members and followers send it as empty ranges. With those, and with 0 for the absent field 5, the old follower denies no result: it answers `unavailable` for one that it lacks. It costs 6 bytes per inventory.

**Test.** `inventory_has_the_empty_resultless_indexes_that_a_follower_of_0b23896e_decodes`.
