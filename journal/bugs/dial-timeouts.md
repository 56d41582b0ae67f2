# Dials timed out on long paths, and in the listen socket's queue

Found by model testers of the transport, of the core and of stress.

- Above a round trip of 1.2 s no link could start, since an unanswered dial was abandoned after that time. The timeouts now double,
  up to fourfold, after a dial that timed out although packets in the member's name arrived. Doubling after every failure would
  have delayed each heal of a partition by seconds. `link_starts_at_a_round_trip_of_two_seconds`.
- After a crash, the link to a member behind a NAT took 12 to 14 s. The packets of its old link filled the listen socket, which held
  16 s of its read quota. It now holds 0.5 s, and the link takes 5.2 s, of which 5 s are the other side's `idle_timeout`.
  `packets_of_an_ended_link_do_not_delay_a_dial_from_an_unadvertised_address`.
- The same queue kept large groups on secondary addresses from linking. With one transport per thread, in single runs on a busy machine,
  64 members took 24 s and now take 8 s. Of 100 members, 42% of the links were up after 40 s, and now all are after 13 s.
