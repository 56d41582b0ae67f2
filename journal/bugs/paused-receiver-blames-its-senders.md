# A paused receiver reported its senders as flooding

Found by a model tester who paused two of four replicas for 30 s. `doctor` then said that the other two had exhausted their quotas, and once called them likely attackers.

**Cause.** Overflows of the kernel queue counted as the sender's quota drops. The backlog that did fit also exceeded the read burst, which counted as dropped frames and read pauses.

**Fix.** An overflow counts only while the member's own quota has delayed the reading. If a packet has waited longer than a burst without such a delay, no excess counts for as long again. The quota applies as before. Omitting only the overflows would have left the other two counters.

**Test.** `paused_receiver_attributes_no_excess_to_a_sender_within_its_quota`.

**Cost.** A flood that begins during a pause is missing from the counters for the length of that pause.
