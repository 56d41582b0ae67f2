# After a growth, `f` hostile members forged receipts, pages and evidence

A model tester grew a group from 4 to 10 members. Three of its first members, now within `f`, signed a block of epoch 0. Both libraries returned its receipts and pages,
`stockade verify` called them valid, and a new follower took the block. After a growth to 7, two members forged a complaint certificate against a third.

**Cause.** A certificate of a closed epoch needed confirmation only if it depended on retired keys, by the thresholds of its own epoch. The fault bound is that of the newest epoch,
and all of its hostile members may have been members of the smaller one.

**Fix.** `EpochChain::count_correct_signers`, and its counterpart in Python's `Group`, subtract the retired keys and the larger of the two epochs' `f`. A summary is attested if one signer remains, and a
block is final if `q - f` remain. Every user of `rests_on_retired_keys` and `needs_retired_keys` follows: the libraries and the distant certificate of pruned history, followers, the anchors of
repairs and backups, restores and plans. `stockade verify` and Python's `verify_receipt` report such a receipt with `needs_confirmation`. `stockade verify` refuses such complaints against a current
member without `--confirm`.

Requiring only more than the newest `f` signers was not enough. After a growth from 4 to 7, two hostile members can add their votes to one correct member's commit vote for a block that a view change dropped.

Result proofs, the ledger's imports, followers' snapshots and recovery notices already used the newest epoch's thresholds. The checker compares each receipt with the replicas' histories.

**Cost.** Any growth that raises `f` costs what a retired key does. Each earlier certificate takes a client one call per member. If a quorum has pruned the block and the new `f` reaches its attesters, each new client
also reads [the summaries of the rest of the epoch](long-pruned-epoch-is-unverifiable.md), at one sequential call per 1,024 blocks. A backup from before the growth is restored into an empty directory without its last 256 blocks, or, once the
new `f` reaches its attesters, only with `--allow-unverified-state`. Blocks below a gap whose summaries no member has become unverifiable. The forged and the true data are alike in these cases.

**Tests.** `certificate_of_a_closed_epoch_must_outweigh_the_hostile_members_of_the_grown_group`, `grown_group_proves_its_pruned_history_and_nothing_that_f_of_its_first_members_sign`, and
`test_certificate_of_a_smaller_epoch_needs_confirmation_by_current_members`.
