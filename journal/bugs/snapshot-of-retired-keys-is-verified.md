# A snapshot that only retired keys had signed passed as verified

Found by a model tester of the operator's tools. With two rotated keys, an edited backup set the state of every service after a recovery.

**Cause.** The check accepted `f + 1` keys of any epoch from the manifest's own `epoch` on.

**Fix.** It needs `f + 1` signers that still have their keys, in an epoch from that of the snapshot's height on. Any other signed snapshot is the unverified part `snapshot`.
A member stored exactly `f + 1` signatures, so one rotation would have voided an honest backup. It now stores those of a quorum, and stores them again after a change of keys.
The plan records the planner's verdict, since a member's group file can already have the keys of the recovery.

**Tests.** `snapshot_is_verified_only_by_f_plus_one_keys_that_are_not_retired`, `keys_that_a_plan_retires_still_certify_the_snapshots_of_its_backup`, `stores_the_signatures_of_a_quorum_and_replaces_those_of_a_retired_key`.

**Cost.** A member verifies and offers up to a quorum's signatures per snapshot instead of `f + 1`. A pruned backup of an earlier release can need `--allow-unverified-state` after one rotation.
