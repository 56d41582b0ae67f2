# A backup from during a split brought a withdrawn result back

Found by a model tester. The services split two against two, and a wrong member was backed up. After the repair, a restore or a recovery from that backup made right members serve the withdrawn result with a valid proof.

**Cause.** The wrong side stored its `f + 1` signatures, and the backup did not record that the group contradicted them. If the right services were down until after the backup, there was nothing to record:
the restored member and a right one then each served a valid proof, and all services stayed `current`.

**Fix.** A backup suspends the results that its member's stored finding names. A restore takes a suspended result only with a quorum's proof, and otherwise reports it as unproven. A trusted one keeps the suspension, which the members then decide.
Members also state the roots that they have withdrawn. A member with a copied or restored result counts a withdrawal of that root like another root, unless `f + 1` members still state it. It is then `diverged`, and does not serve the result.

| Other option | Why not |
|---|---|
| Let a member suspend such a result, as a follower does | One correct withdrawal and `f` false ones could delete an archive's only copy. A finding deletes nothing |
| Let one backup's withdrawal veto another's result | One hostile survivor could delete every result that was proven while `f` members were down |

**What remains.** A backup from before the split was found has no finding. The restored member serves the result until its first comparison, and for good if a recovery gives it to `f + 1` others.

**Tests.** `backup_of_a_contradicted_member_restores_only_the_results_that_a_quorum_has_signed` and `member_that_restores_a_result_finds_that_its_signers_have_withdrawn_it`.
