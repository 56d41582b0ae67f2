# A follower decoded inventories of up to 260,000 ranges

Found by a model tester who read the code: each hostile source could make it decode 4 MiB of ranges every 2 s.

**Cause.** Only gRPC's limit on a message bounded the fields of an inventory.

**Fix.** A source states at most 2,048 ranges per field, and the follower refuses a longer field before it decodes it.

**Test.** `refuses_an_inventory_with_too_many_ranges`.
