# Large filler delayed honest large messages tenfold

Found by a model tester, with one honest message of 1 MB a second beside `f` members' filler of 2 MiB and 30 kB. The median rose from 440 to 2,785 ms and p99 from 487 to 6,029 ms.

**Cause.** Bulk lanes had equal shares and no reservation, and a message queued for space behind each filler's.

**Fix.** Lanes that rarely wait, or that are within their reservation, go first. [The design](../large-message-shares.md) has the figures and the costs. It is open on hosts that are short of CPU, and is not confirmed on real processes.

**Tests.** `large_messages_keep_their_latency_beside_large_filler`, `first_message_of_a_lane_overtakes_filler_from_its_onset` and `established_lane_keeps_its_rate_and_its_latency_beside_any_filler`.
