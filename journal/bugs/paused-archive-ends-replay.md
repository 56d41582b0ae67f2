# A pause of 2 s at the archive ended a member's replay

Found by a model tester of the operator's tools, on real processes, also in `66b9789`. The member repeated a snapshot download that could not finish, and did not vote, although the archive was back.

**Cause.** After `HISTORY_TIMEOUT` without a block, the download began and history requests paused, so the stall never ended.

**Fix.** During such a download, the replica keeps asking the undamaged peers that claim its next block. A block ends the stall, and the rules for a slow replay then apply.

**Cost.** A hostile holder can interrupt a download with late blocks until the rate of the replay has been measured, which takes 5 s.

**Test.** `asks_a_paused_archive_during_the_download_and_resumes_the_replay_with_its_next_block`.

**Open at first.** If the download ends first, the only member with a service restores a snapshot without its state (`keeps_the_replay_from_a_paused_archive_if_the_snapshot_lacks_the_state_of_the_service`).
Waiting for the holder was not built, since one false claim of the block would then keep a correct member from voting.

**Fixed later.** The member restores the snapshot and votes. It then fetches the blocks that its service needs, and prunes none of them. See `journal/catch-up-modes.md`.
