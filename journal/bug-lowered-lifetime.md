# Submissions were `invalid` after `max_lifetime_ms` was lowered

Found by a model tester of the clients and the API. `stockade submit` failed until `group update`.

**Cause.** The expiry came from the epoch of the group file.

**Fix.** The command, and Python before its first new message, look for later epochs. Rust's `create_message` is synchronous, so a
program calls `refresh_epochs`, or learns the epoch from its first refusal.

**Test.** `test_submits_with_group_file_from_before_lowered_lifetime`.
The Rust case is the expected failure
`first_message_of_a_client_is_valid_after_the_lifetime_was_lowered`.
