# `doctor` said healthy while the members had tripled the block interval for lack of CPU

Known from the documents, and shown by a model tester of the operator's tools with 13 members on one core.

**Cause and fix.** The longer interval kept each event loop below the saturation threshold. A member that waits for cores now also counts
as too small while the interval exceeds the parameter.

**Test.** `hosts_that_lengthen_the_block_interval_are_too_small`.
