# A member with a full disk served its history at about 1 MB/s

Found by a model tester who replaced an archive whose disk had filled. The learner had 31 to 39 of 200 MiB after a minute.

**Cause.** Credit for requests travels in the holder's statuses, and a member with a full disk sends none. Only its inventory granted credit, every 10 s.

**Fix.** Such a member updates its peers' credit, and sends it in a frame of its own at each tick.

**Cost.** One small datagram per peer every 16 to 45 ms, while the disk is full.

**Test.** `archive_with_a_full_disk_serves_its_history_to_its_learner`.
