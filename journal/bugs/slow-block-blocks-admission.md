# After one slow block, idle services refuse a light load

Found by a model tester, on real processes with default settings. One message took the services 100 s. 35 s later, 92% of 100 cheap messages a second still got `busy`.

**Cause.** The measured time per message decayed only with further work, which the refusals withheld, and the slow block counted with all of its 100 s.

**Fix.** A block counts for at most 1 s, larger blocks outweigh it, and the measurements also decay with block time. In the same case 84 messages are refused, all in the first 5 s.

**Test.** `cheap_messages_outweigh_a_block_of_100_seconds_within_six_rounds`.

**Cost.** None measured.
