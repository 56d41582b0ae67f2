# Retired keys forged blocks, receipts and evidence

Model testers gave one hostile member of four the two keys that others had rotated away. A replica that synced from the start served a forged message, and clients
with the newest group file accepted forged receipts. One retired key made evidence that `stockade verify` called valid.

**Cause.** A certificate of a closed epoch counted like a current one. The fault budget covers only current keys.

**Fix.** A replica fetches a closed epoch's headers downward from the closing header first, keeps one digest per range, and accepts only that hash chain.
It drops a certificate of such a block that states another summary, which had aborted it. A block
repair trusts such a certificate only with `f + 1` current members. Both clients have `f + 1` current members confirm a block unless more than `f` current keys
attest it. `stockade verify` refuses evidence that rests on a retired key against a current member.

Dropping that certificate let one holder leave the replica without any of the epoch, so that its receipts grew with the distance to the closing block. The replica now
fetches the range again before it delivers the block, and asks that holder for no more headers. It does the same, without fetching again, for a certificate of a forged
block that follows the anchored headers. It excludes at most `f` holders, so a wrong result of its own still stops it at the closing block.

**Cost.** The headers of a closed epoch are fetched twice, or three times beyond 500,000 blocks. A client makes one call per member for each such certificate.

**Not fixed.** Offline, the present documents do not show when a signature was made. Receipts of such an epoch and evidence against a removed member still verify, with the retired
signers named. `retired-key-completes-dropped-block.md` covers certificates that more than `f` current keys attest.

A second model tried to refute this, and could not for receipts and evidence in their present form. Larger documents would do: the hash chain from a receipt's
block, or from the block that ordered the evidence, to a closing header in the verifier's group file. Holders would have to fetch it after the epoch closes.
That was not built.

A third model made `stockade verify` refuse all evidence of a retired key. That passes `refuses_evidence_that_a_removed_members_key_signs_later`, and refuses
the document of every real conviction once the group file has the removal. Signatures are deterministic, so the forged document equals, byte for byte, the one from
an execution in which that member equivocated before its removal. The two group files differ only in digests that the verifier cannot open. No verifier that accepts
the documents of earlier releases can therefore refuse it. Naming the evidence in the epoch that removes the member would cover later removals, and was not built.

A fourth model tried to refute that, and could not for an offline verifier. If operators removed the member, and its equivocation was never ordered, even the group files are equal.
Keys that evolve do not help, since the member's last key can still sign for its last epoch. A verifier that asks `f + 1` current members could tell whether the log ordered the evidence.

**Tests.** `syncing_replica_gets_the_certificates_that_one_holder_has_replaced`,
`blocks_that_the_keys_of_a_closed_epoch_certify_are_delivered_only_as_ancestors_of_its_closing_block`,
`closed_epochs_keys_cannot_abort_a_syncing_replica_with_a_false_summary`,
`certificate_of_a_closed_epoch_does_not_make_correct_records_invalid`, `refuses_evidence_that_a_retired_key_signs_against_a_current_member`, and
`certificate_of_retired_keys_needs_confirmation_by_current_members` in both clients.

**Online check.** Offline, such evidence is identical to evidence that the log ordered, so `stockade verify` only names the retired keys. `verify --confirm` asks the current members.
`confirms_no_evidence_that_a_removed_members_key_signs_later` replaces the expected failure.
