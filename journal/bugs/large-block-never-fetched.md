# A block whose record exceeded a frame could not be backfilled or repaired

Found by model testers of storage and of the protocol. A hostile leader ordered 5 MB of record batches in one block, and no
replaced member became ready afterwards. Honest load did the same with a raised block interval.

**Cause.** A block's record was served only whole.

**Fix.** A record is served in parts of 512 KiB, each of which holds the digest of the next. The digest that `f + 1` members
agree on is that of the first part, so each part is verified on arrival and a wrong one is blamable.

**Cost.** A change of the wire format. A holder encodes the whole record for each part that it serves.

**Tests.** `fetches_retained_records_that_fill_or_exceed_a_frame` and
`repairs_a_record_that_exceeds_a_frame_and_blames_each_corrupt_part`.
