# A member that missed a recovery and had a damaged block served abandoned messages

Found by a model tester of storage and recovery. One flipped bit set the member's start back to a height that the recovery had kept, so it rejoined.
After its next restart it served the abandoned messages, and the others convicted it.

**Cause.** Only the replayed blocks were compared with the recovery. The later ones stayed stored, and the next start replayed them once the damaged block was rewritten.

**Fix.** The stored blocks above the final height count as a part of the log: a start and each new epoch proof are checked against their closing headers and their
newest header. A start checks every replayed block against the known epochs, and storage refuses to replace a readable final block by a different one.

**Cost.** One more read at a start that damage has set back.

**Tests.** `member_that_missed_a_recovery_stops_although_damage_sets_it_back_to_a_kept_height`, `member_of_a_lost_epoch_stops_although_damage_sets_it_back_to_a_kept_height`
and `refuses_a_block_that_differs_from_the_stored_one_above_the_final_height`.
