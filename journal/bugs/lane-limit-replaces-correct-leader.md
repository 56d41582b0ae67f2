# A backlog at the onset of low disk space replaced a correct leader

A model tester of the core suspected that such a backlog drains slowly. A model developer then saw the view change in the simulator, with 7 and 13 honest members.

**Cause.** A replica stopped measuring new batches once its lane was limited, but kept the samples of earlier ones. The leader rightly made those wait.

**Fix.** A limit of the own lane discards those samples and the lane's backlog measurement. The accumulated excess stays.

**Cost.** None. The backlog itself still drains at 8 KiB/s, ahead of the lane's read barriers and approvals. Of eight simulated overloads, seven left none, and a
sudden burst left up to 81 kB per lane, or 10 s.

**Test.** `correct_leader_stays_if_batches_wait_when_space_becomes_low`.
