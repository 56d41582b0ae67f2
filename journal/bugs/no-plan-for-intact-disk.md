# No recovery plan could be made from some intact disks

Found by a model tester of the operator tools. `recovery plan` failed if the group had stopped under load with a prepared closing block. `backup create` called the
disk of a member invalid that had been killed while it caught up.

**Cause.** The plan required a closing block to order nothing, which leaders do not ensure. A backup was replayed from its newest checkpoint, even if that was above its
newest certificate.

**Fix.** A prepared closing block is executed with its batches. A read-only log starts from the newest checkpoint that a certificate covers.

**Test.** `keeps_the_messages_of_a_prepared_closing_block` and `recovers_from_a_disk_whose_newest_checkpoint_is_above_its_newest_certificate`.
