# Submissions were `invalid` after `max_lifetime_ms` was lowered

Found by a model tester of the clients and the API. `stockade submit` failed until `group update`.

**Cause.** The expiry came from the epoch of the group file.

**Fix.** The command, and Python before its first new message, look for later epochs. Rust's `create_message` is synchronous, and an idle Python
client has the old epoch too. The expiry is part of the id, so both clients keep a refused message whose expiry suits an earlier epoch, and submit it again once it suits the current one.

**Cost.** Such a message waits up to 25 s with the defaults. It is `invalid` at once if the wait would exceed its timeout.

**Test.** `test_submits_with_group_file_from_before_lowered_lifetime`, `first_message_of_a_client_is_valid_after_the_lifetime_was_lowered` and
`test_idle_client_saves_its_first_message_after_the_lifetime_was_lowered`.
