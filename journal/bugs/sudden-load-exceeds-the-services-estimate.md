# A sudden load was refused, or ordered without a limit

Found by a model tester. A step from a light load got `busy` although the services could apply it. A burst before the services' first message was ordered without a limit, and simultaneous bursts at 13 members lagged by 3.5 s.

**Cause.** A replica decided at once, by an estimate that only the load itself could correct. Blocks of one message overestimate the time per message, and no block gave no estimate.

**Fix.** A service that has applied no message states 25 ms. In the first 2 s and four round trips of a shortage, a replica defers the excess, and admits it as the estimate rises. A member's unordered messages are limited to what the leader orders at once, and its share counts the proposed blocks.

**Tests.** `burst_before_the_first_message_leaves_the_services_current`, `excess_of_a_sudden_load_is_deferred_before_it_is_refused`, `simultaneous_bursts_at_all_members_wait_for_a_few_seconds`.

**Cost.** At the start of a real overload, `busy` takes that long. The first burst after a start of the group waits for one measurement: a model tester measured 1.2 instead of 0.6 s for 400 messages at round trips of 100 ms. Without the four round trips, 310 of them were refused at 500 ms. Services that take far more than 25 ms still lag after that burst: by 160 messages.
