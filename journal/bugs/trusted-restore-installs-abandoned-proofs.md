# A trusted restore from an abandoned backup replaced valid proofs by invalid ones

Found by a model tester of the operator's tools. After `restore --allow-unverified-state`, a member served proofs that failed as "invalid signature", and claimed results beyond its log.

**Cause.** The copy added every certificate unverified, and a recovery reuses epoch numbers, so an abandoned one superseded a valid one.

**Fix.** The restore verifies each certificate against the member's own epochs, and omits results whose blocks its log contradicts.

**Test.** `trusted_copy_omits_the_certificates_and_results_of_an_abandoned_history`.
