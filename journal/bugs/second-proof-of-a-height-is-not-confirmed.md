# Both libraries returned a result that one hostile member and one retired key had forged

Found by a model tester of the clients, on real processes, with a group file from before a key rotation. The member sent one block twice in an answer: once with the true proof, and once with the forged one.

**Cause.** A proof with fewer than a quorum's signatures counts only after the epoch is confirmed. Both libraries passed only one proof per height to that check.
Rust took the proofs from the returned messages, so it also skipped that of a result above the size limit.

**Fix.** Every proof of an answer is confirmed. Rust also refuses a page whose sections do not ascend.

**Tests.** `retired_key_and_a_hostile_member_forge_no_result_of_a_page`, and `test_true_proof_of_a_height_does_not_confirm_another_one_with_a_retired_key`.
