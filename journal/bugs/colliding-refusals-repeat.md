# A late replica refused two messages at every retry

Found when a change of the tip check altered the timing of `reports_no_member_whose_votes_the_leader_prevents`: two of 1,500 messages were never saved.

**Cause.** A late replica refuses the first offer of a message, and remembered it in one of 16,384 slots. Two messages with the same slot, whose clients knew no other entry, evicted each other.

**Fix.** It remembers two generations of fingerprints in sets. The test is `remembers_every_message_of_the_last_generation`.
