# The id index kept one descriptor per intact range

Runs are merged only if their heights are contiguous, so each gap and each lost record adds a run for good. With 300 lost records a replica had 353 descriptors, although 48 are reserved for runs.

Now 47 runs keep their file open, and any other opens it for each read, one at a time. A failed `open` is not damage: the lookup is incomplete, or starts again if a merge has replaced the run.
Merging across gaps would also bound the cost of a lookup, but each run would need a list of its gaps, which is a new file format.

Test: `finds_the_messages_of_many_ranges_with_a_bounded_number_of_descriptors`.
