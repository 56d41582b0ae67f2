# A leader that lost 6% of its packets raised p99 by a third

Found by a model tester of stress. The leader stayed, since its delays were too short for a quorum to suspect it at once.

**Cause.** The parity of batches was sized for 1% loss. A lost batch delays its lane until it is sent again.

**Fix.** While a link loses more than 12 of 512 packets, protected frames have twice the parity. This is part of wire version 4.

**Cost.** On such a link a batch of 17 kB takes 24 packets instead of 20.

**Test.** `protected_frame_survives_twice_the_losses_only_while_the_link_is_lossy`.
