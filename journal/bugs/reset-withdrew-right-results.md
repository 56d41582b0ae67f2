# A repair withdrew right results, and a follower kept wrong ones

Found by model testers, on real processes. A reset of the only archive's refuted service withdrew the right results of the last seconds, and `replica withdraw-results` took all later ones.
They were lost once the others had pruned. After an even split, a follower served the withdrawn side's result with a valid proof.

**Cause.** A withdrawal was decided at once, from the stored certificates alone, and was permanent. A follower never compared a result again that it had copied with `f + 1` signatures.

**Fix.** Both repairs now [suspend](../suspended-results.md) the results, and the reconciler confirms or withdraws each block on the members' explicit answers. A follower suspends a copied result that `f + 1` members contradict.

**Cost.** A suspended result is `unavailable` while too few members answer. Withdrawing a result that a quorum has signed needs `--include-confirmed`.

**Tests.** `refuted_member_keeps_the_later_right_results_whose_certificates_it_has_yet_to_store` and the four after it in `stockade-results`, with two planted bugs.
