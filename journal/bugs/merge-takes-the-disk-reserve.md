# A merge of the id index took the disk reserve

Found by a model tester. With 130 MB above its reserve, an archive began a merge of 270 MB, raised the low-space signal, and then stayed `busy` below 1.25 times the reserve.

**Cause.** A merge writes a copy of its inputs, and stopped only once space was low.

**Fix.** It starts only if the headroom is twice its inputs. Smaller merges continue.

**Cost.** On a nearly full disk, a lookup reads more runs.

**Test.** `merges_no_runs_whose_copy_would_take_the_reserve`, which fails with `merge_takes_the_reserve` planted.
