# A flipped bit in an id run's name made saved messages `expired`

Found by a model tester of storage: 12 of 20 lookups were wrong after the entry count in a file name had changed.

**Cause.** The count selects the page of a key, and no checksum covered it.

**Fix.** Every page's checksum covers the three numbers of the name. A run whose first page fails is deleted and rebuilt.
An entry beyond the final height makes a lookup incomplete instead of negative.

**Cost.** The first start on a directory of version 1 rebuilds `ids/`, and lookups of old messages are unavailable meanwhile.

**Test.** `never_reports_a_message_absent_if_a_number_in_the_name_of_its_run_changes`.
