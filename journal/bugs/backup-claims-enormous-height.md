# A backup that claimed an enormous height never got an answer

Found by a model tester. Opening a copy whose manifest stated height 2^40 searched downward for its newest record.

**Fix.** A copy may hold 2^20 blocks, plus one per 16 bytes of its segments. The slack keeps a backup usable that has lost most of its bytes. Each absent block costs about 7 µs per verification in a debug build.

**Test.** `refuses_a_copy_that_claims_more_blocks_than_its_files_can_hold`.
