# A link that carried only small packets stayed up

Found by a model tester of the transport. Behind a path MTU of 1,220 a replica stayed ready, and answered no message of 60 kB.

**Cause.** Any confirmed packet counted as progress, and feedback packets are small.

**Fix.** A link also ends once 32 full QUIC packets have had no acknowledgement for `idle_timeout`. The log names the MTU. A dial needs
packets of 1,200 bytes, so the member then shows as unlinked.

**Test.** `link_ends_when_the_path_carries_only_small_packets`.
