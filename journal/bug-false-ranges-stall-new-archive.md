# False unconfirmed records keep a new archive from voting

A model tester of the fixes found it on real processes. A hostile only archive falsified where the lanes' ranges start, and an honest member fetched those records and became the only archive.
An archive on an empty disk then replayed two blocks and stayed there, also after its disk was emptied again. With `retention_s` it joined in 3 s.

**Cause.** The replay cannot use the false ranges. An archive discards its first replay for a snapshot only if the holders claim damage, not if their records are unconfirmed.

**Open.** No fix was built. Extending `can_discard_replay` to unconfirmed records would let a stall of 1 s at an honest holder delete replayed blocks, and a similar rule has already lost an archive's history.

**Test.** `archive_whose_first_replay_stalls_at_an_unconfirmed_record_restores_a_snapshot` is expected to fail.
