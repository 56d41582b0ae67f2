# A follower never finished the download of a snapshot

Found by three model testers: when the download outlasted two intervals, when the first holder was slow, and on a link below 220 kB/s.

**Cause.** A follower could pin nothing, asked one holder at a time, and gave each chunk 5 s.

**Fix.** It uses the members' `Download` and `Fetcher`, and states its snapshot in `GetInventory`. The calls have no timeout; [their limits](../follower-sources.md) keep a slow link free of duplicates. Results use the same calls.

**Cost.** Any reader can hold one turn of each member's pin. As for a member, the pin lasts 60 s plus 1 s per MB.

**Tests.** `follower_pins_a_snapshot_while_it_states_it_and_for_a_bounded_time` (planted bug `follower_pins_no_snapshot`), `member_keeps_the_snapshot_that_a_follower_states`, and
`slow_link_gets_no_duplicates_and_a_withholder_delays_no_other_source` (`follower_floods_a_slow_link`).
