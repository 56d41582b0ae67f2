# A block that is pruned during its transfer is listed as damaged for ever

`learner_links_with_a_departing_archive_whose_next_block_is_pruned` failed in about two of seven runs. An archive that filled its gap while the holders pruned kept a part of
the lowest block of a fetched range, and nobody could repair it.

**Cause.** A response ends at 1 MiB, within a block if necessary. When the holders had pruned the rest, the pass stored the part, as it does for a block that is damaged at its holder.

**Why it rose.** The race is as old as the reconciler, and the fetch has not become slower. The test starts the archive at a nearly fixed phase of the holders' pruning, and that phase moved.
These are debug builds with traces, on an idle machine with 32 cores, eight runs at once. The times are of the first 14 runs, from the archive's first listing.

| | `bd1d47ea` | `aabfd4a3` |
|---|---|---|
| Runs with a damaged block | 0 of 32 | 14 of 32 |
| The last response with items arrives after | 35 to 254 ms | 80 to 305 ms, with more blocks to fetch |
| Replica 0 prunes within 200 ms | In 0 of 14; its next pruning is after 306 ms or more | In 8 of 14 |

On a busy machine, which blurs the phase, `bd1d47ea` had the damage in 1 of 16 runs. Which commit moved the phase was not traced.
Wrong guesses: the deletion thread, the quanta of history, and that faster blocks had made a chunk exceed one response. Both builds have about 0.7 messages per block, and a third of their responses are full.

**Fix.** A missing block is stored incomplete only if a holder of its record states that it cannot read a batch, or if an archive has offered it. An archive never prunes the rest,
and may have the only copy. In any other case the block stays in the gap, also if the pruning holders are silent first. A holder reads the record again after a failed read
of a batch, since it may have pruned the block between the two.

The cost: after a timeout of every pruning holder, the next pass fetches that block from its start. The timeouts keep doubling until one arrives whole.

**Tests.** `block_that_is_pruned_during_its_transfer_stays_in_the_gap`, with the planted bug `pruned_block_is_stored_in_part`, and
`holder_does_not_state_damage_of_a_block_that_it_prunes_during_the_read`. Two more tests require the parts that must be kept.
