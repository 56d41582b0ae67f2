# Queries that waited for a height were answered above it

Found by a model tester of services: eight queries of 50 ms for height 102 were answered at 102 to 117, so members' answers could not agree.

**Cause.** Blocks were applied during the pause that limits queries to half of the service's time.

**Fix.** Queries that waited for the applied height may borrow up to 1 s, which later ones repay. Without a bound, one client could make
the service lag, so beyond it a query for a height that its client chose gets `busy`. The others are answered later.

**Test.** `queries_that_waited_for_a_height_run_at_it_within_a_bounded_debt` and
`query_for_an_exact_height_is_refused_instead_of_answered_above_it`.
