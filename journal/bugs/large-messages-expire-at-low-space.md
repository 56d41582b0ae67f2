# Large messages expired unsaved when the disks ran low

Found by a model tester. Messages that were admitted just before `f + 1` disks ran low got no answer, and `drain` of their entry replica failed.

**Cause.** The leader then limits each lane to 8 KiB/s, and the entry replica kept sealing its queue.

**Fix.** Few messages are [sealed ahead](../deferred-sealing.md), and none while the group's space is low. The rest get `busy` with `group_disk_space`.

**Cost.** None. A sealed message can still be late, if the leader needs over a second for the one before it.

**Test.** `saves_or_refuses_large_messages_that_were_admitted_just_before_space_became_low`.
