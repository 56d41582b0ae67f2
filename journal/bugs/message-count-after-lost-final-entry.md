# The message count fell to the start of the range

Found by seed 147 of the storage model; the suite runs 12 seeds. It takes a checkpoint that replays no block, a damaged record at its height, and a lost entry in `heights`.
The start then took the first index of the range as the message count. Intact messages read as not final until the next block, even after the repair.

**Fix.** The start uses the highest readable entry, and a repair raises the count. Seeds 0 to 146 passed before the fix, and 147 to 949 after it.

**Test.** `counts_the_messages_below_a_final_block_whose_record_and_index_entry_are_lost`.
