# A backup omitted damaged proofs silently, and its restore dropped the results

Found by a model tester in a design review. After one flipped byte in a `.certificates` file, `create`, `verify` and `restore` exited with 0, and 0 of 40 blocks got their results back.

**Cause.** A read of certificates, roots or statements stopped at the first bad record, and returned nothing after an I/O error. Callers took both for absence.

**Fix.** Reads fail or flag the damage, and resume at the next intact record. A result without a proof in a damaged file counts as lost. The description stores that loss, so each later command names it.

**Tests.** `each_fault_in_a_file_of_the_source_is_harmless_or_named`, `damaged_certificate_costs_only_its_own_proof`.

**Cost.** `create` reads the copied results once more.
