# An admitted large message was never ordered

Found by model testers of the core and of stress. Under an overload of small messages, the second of two 2 MiB messages expired.
The same followed a lowered capacity, and smaller messages in other bulk lanes could overtake the largest one without end.

**Cause.** A large message enters the capacity's backlog at once, and blocks at the full capacity never drain that backlog. The
room for fragments that travel ahead went to whichever message fitted.

**Fix.** While a large message lacks room in the backlog, blocks carry five sixths of the capacity. Messages that lack room to
travel form a queue, and others leave room for its head.

**Cost.** New load gets a sixth of the capacity less meanwhile, for up to 3 s per 2 MiB at 4.5 MB/s.

**Tests.** The two tests under load in `large_messages.rs` of the simulator, and
`smaller_messages_do_not_overtake_the_largest_one_for_ever`.
