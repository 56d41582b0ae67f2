# A subscription with an old group file waited for every silent address

A lead of a model tester of the clients.

**Cause.** It looked for a later epoch only after every member had failed, and each silent address took 3 s or more.

**Fix.** A member that times out without a page starts that search in the background, in both clients.

**Test.** `subscription_looks_for_a_later_epoch_before_every_member_has_timed_out`, and the Python test of the same name.
