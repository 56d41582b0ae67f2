# A backup from during a split brought a withdrawn result back

Found by a model tester. The services split two against two, and a wrong member was backed up. After the repair, a restore or a recovery from that backup made right members serve the withdrawn result with a valid proof.

**Cause.** A regression of [storing recent proofs](../storing-recent-proofs.md). The wrong side stored its `f + 1` signatures, and the backup did not record that the group contradicted them.

**Fix.** A backup suspends the results that its member's stored finding names. A restore takes a suspended result only with a quorum's proof, and otherwise reports it as unproven. A trusted one keeps the suspension, which the members then decide.

| Other option | Why not |
|---|---|
| Let a member suspend a copied result that `f + 1` members have withdrawn, as a follower does | A withdrawal names no root. A right member with a copied result would lose it to the wrong side's withdrawal |
| Let one backup's withdrawal veto another's result | One hostile survivor could delete every result that was proven while `f` members were down |

**What remains.** A backup from the seconds before the split is found has no finding.

**Test.** `backup_of_a_contradicted_member_restores_only_the_results_that_a_quorum_has_signed`.
