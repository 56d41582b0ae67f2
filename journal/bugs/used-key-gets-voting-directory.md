# `fleet apply` gave a key that had voted a new voting data directory

Found by a model tester of the operator's tools, who restored `replica.key` after `fleet keygen`. The member then voted with an empty
signing state.

**Cause and fix.** The marker `key-is-unused` named no key. It now holds the public key, and counts only for that one. An empty marker of
66b9789 is refused with an explanation.

**Test.** `a_restored_key_gets_no_voting_disk_in_place_of_a_new_one`.
