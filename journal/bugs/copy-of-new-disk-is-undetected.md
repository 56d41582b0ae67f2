# The copy of a directory that had started empty was not detected

Found by a model tester of the operator's tools, on real processes. A recovery from two such outdated copies printed "Lost: no message with a receipt", and lost about 190.

**Cause.** The first segment of an empty directory is created before the appender is told to record file identities, and it stayed active for the first 64 MiB.

**Fix.** Starting to record identities also ends the active segment, so every signing state of a running replica lies in a segment that states its identity. It costs one more sparse file.
A copy that an earlier release made within that time is still not detected.

**Test.** `detects_the_copy_of_a_directory_that_started_empty`.
