# A Python query asked for an exact height without its permit

`test_at_most_eight_queries_ask_for_an_exact_height_at_a_time` counted nine once, on a busy machine. The cause was found by reading.

**Cause.** A call runs on another thread, and reads the query's height when it starts. A call of the first round that started after that round had ended got the next round's exact height, before the query had its permit.

**Fix.** The next round's height takes effect only once the permit is held.

**Test.** `test_late_call_of_the_first_round_asks_for_no_exact_height`.
