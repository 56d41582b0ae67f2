# `recovery apply` copied an archive's whole results onto pruning members

Found by a model tester of the operator's tools. A member that used 190 MiB got 820 MiB of results, and `apply` failed on its full disk.

**Cause and fix.** The copy took the backup's log for the member's. It now selects the heights that the member holds or is about to get. The estimate of the whole log's size includes the results.

**Test.** `member_with_retention_gets_only_the_results_of_its_blocks`.
