# Both clients returned `busy` for a saved message

Found by a model tester of the clients and the API. With a group file one epoch old and slow subscribers at the same address, 10
of 10 saved messages ended as `busy`.

**Cause.** Verifying the receipt called `GetEpochs`, and the error code of that call was taken as the refusal of the submission.

**Fix.** A failure to prove the epoch of a certificate is an invalid answer, whatever its code. The message counts as possibly
admitted and is retried.

**Test.** `refused_epoch_request_is_not_a_refusal_of_the_saved_message`, and its counterpart in `test_failover.py`.
