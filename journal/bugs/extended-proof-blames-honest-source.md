# A follower blamed an honest source after a change of sources

Found by a model reviewer. The client extends a proof with cached later summaries, and the stream then expected a header where the source sent its next proof.

**Fix.** The stream keeps the height that its sender has proven.

**Test.** `block_stream_continues_after_a_proof_that_the_client_has_extended`, which fails with `stream_follows_extended_proof` planted.
