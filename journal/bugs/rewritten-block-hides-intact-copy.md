# A kill hid intact blocks that a replica was writing again

A model tester of storage found it by reading, and a model developer reproduced it on storage's files.

**Cause.** A replica that damage has set back appends the later blocks again. Their index entries replaced those of the intact copies before the
new records were synced. After a kill the entries named a torn tail, so the blocks were unreadable, on every member if all had been set back.

**Fix.** A block that replaces a stored copy is synced before its index entry is written. This includes repairs.

**Cost.** One sync for each group of such blocks that the writer takes from its queue.

**Test.** `keeps_the_intact_later_blocks_if_it_is_killed_while_it_catches_up`.
