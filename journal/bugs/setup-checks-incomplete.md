# Two set-up checks could be bypassed

Found by model testers of the operator's tools and of publicly known failures.

- A start with a wrong key bound a new volume to that key, because `lost+found` made the directory count as used. It is now ignored.
  Test: `wrong_key_does_not_bind_a_new_volume`.
- `replica init` compared only whether a joining member has `retention_s`. It now compares that value and `interval_blocks`.
  Test: `three_groups_come_up_with_tls_and_follow_the_manifest`.
