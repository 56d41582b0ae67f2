# The explanation of a latency rise named the wrong leader or stage, or was missing

Found by a model tester, with seven processes and 25 ms of one-way delay.

| Fault | Explanation before | Cause and fix |
|---|---|---|
| The leader has a slow link or disk, or is paused, and is replaced | "the leader was 2", its successor | The delayed messages finish after the change. The event now names both leaders |
| Each `fdatasync` takes 80 ms at all members | "the votes of a quorum" | One sync had to explain half of the rise, but a message waits for up to four. A quarter now suffices |
| One member sends 200 ms later, and the clients' p99 doubles | None in `doctor` | It listed only the events of `f + 1` members. It now also has each member's own newest rise |

**Tests.** `latency_rise_names_the_replaced_leader_while_its_messages_can_be_in_the_sample`, `names_the_disk_if_a_message_waits_for_several_slow_syncs`
and `lists_the_recent_latency_rises_that_no_group_event_describes`.
