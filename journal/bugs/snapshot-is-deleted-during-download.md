# A new member never finishes a download that exceeds the snapshot interval

Found by a simulator sweep: seed 28276 is the only liveness failure of seeds 20,000 to 32,000. The group continues without the new member.

**Cause.** A parameter change shortens the snapshot interval to 0.35 s, at round trips of 300 ms. The holders delete each snapshot of 600 kB before the member has downloaded it.

**Open at first.** No fix was attempted. Holders would have to retain a snapshot during its download, with a bound that a hostile requester cannot exceed.

**Test.** `new_member_catches_up_if_a_download_exceeds_the_snapshot_interval` is an expected failure. It runs that seed, so a change of the protocol's timing or of the scenario generator can make it pass without a fix.

**Fixed later.** The holders pin the snapshot and the blocks after it. See `journal/snapshot-pin.md`.

**Later.** `new_member_catches_up_if_a_download_exceeds_the_snapshot_interval` is now an ordinary test, and passes.
