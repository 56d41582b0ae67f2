# The status page misreported outages

Found by a model tester in Chromium. A follower never had an event, was healthy without its configured upstream, and blamed a stall on an old error. Members that were stopped for 20 and 28 s had events of 1, 2 and 9 s. A paused follower called the group stalled, and showed a green 0 while 250 blocks behind. A dead leader had no mark, a disconnected member stayed late, each refresh cleared the selection, and a phone cut off a chart's labels.

**Cause.** Events began only with a term, which a follower lacks. Missing votes were recorded only while blocks arrived. Each cause of an outage began a new event, and a pause of the process began none.

**Fix.** Events begin once the log is current. Missing votes are recorded during a stall too, unless the replica is cut off or was paused itself. An outage is one event from the last block on, with its longest cause. For 5 s after its own pause a replica reports `unresponsive` instead of a stall. A follower warns while it copies from a member instead of its upstreams, and cites only an error that no block has followed. The page replaces only changed nodes.

**Test.** `test_events_of_a_stall_have_its_length`, `test_follower_reports_its_own_pause_and_a_lost_upstream`, `outage_with_several_causes_is_one_event_from_the_last_block_on`, `own_pause_is_an_outage_and_names_no_peer`, `own_pause_is_no_stall_of_the_group_until_the_members_had_time_to_answer`.

**Cost.** None.
