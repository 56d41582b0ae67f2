# A damaged record of missed results got the advice for another file

Found by a model tester. With a damaged `missed-results/heights.json`, the replica did not start and said "delete it, and reset the service's state". That gives up the results without saying so, and leaves the pinned snapshot on the disk.

**Cause.** `ReplayPin::open` shared the error of the findings file.

**Fix.** Its own error names the file, the directory to delete, and the results that the deletion loses. The start still fails, since a running replica would prune the blocks that recompute them. It costs nothing.

**Test.** `error_of_a_damaged_record_names_the_file_and_what_its_deletion_loses`.
