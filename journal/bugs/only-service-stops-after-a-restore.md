# A group's only service stopped for good after a pause

A model tester paused the one member with a service for 12 s, in a group with one archive. The member restored a snapshot without service state, and pruned the blocks
that its service had applied. The archive's records stayed unconfirmed, and deriving them needs the log from height 1, so the service waited for ever. Earlier releases
replayed from the archive instead.

Having been applied is not enough to make a block unnecessary. A replica with a service now prunes only if a certified snapshot on its disk has a service's state,
and requires the whole log if its certified snapshots have none. Test: `only_service_continues_after_an_outage_whose_blocks_only_one_archive_has`.
