# One damaged block hid an archive's earlier messages

A model tester flipped one bit in a block record of the only member without retention, and rotated keys. Both clients then refused the intact earlier messages of that epoch.

**Cause.** The [proof by descendants](bug-retired-key-completes-dropped-block.md) needs every later summary, and a record with a wrong checksum gave none.

**Fix.** The replica searches the damaged record for the summary, and serves it if it has the digest that the next summary states.

**Not fixed.** The damage may cover the summary itself, or the record may be the first or the last of a requested range. The clients then refuse the 1,024 earlier
blocks, or all earlier ones of the epoch if at most `f` attesting keys are current. The JSON API still returns them. Accepting them without the chain would bring back the
dropped block, which is a wrong answer.

**Tests.** `reads_the_intact_summary_of_a_damaged_block`. `reads_the_summary_of_a_block_whose_damage_covers_it` is expected to fail.
