# Clients avoided a member long after one late reply

A model tester saw clients pay a round trip for 30 s on full hosts, and for 120 s with messages above 32 KiB, after one `is_late` of an honest member. Those messages get no [copy](../client-copies.md), so only the timer ended the avoidance.
The first lateness now lasts 8 s for them, which is within the 10 s that a heal may take. One that recurs, up to 120 s after the avoidance has ended, has the full time.

**Cost.** A leader that delays a member only while clients use it looks like one pause of that host. It therefore gains one further return of about 0.5 s of those messages per four minutes, or per 150 s on full hosts. That is calculated; no scenario was run.

**Tests.** `messages_without_a_copy_return_soon_to_a_member_that_was_late_only_once` in both libraries.
