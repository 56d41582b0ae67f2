# One throttled client made every replica unready

A model tester found it. While the deduplication table limited one client to 10,500 messages/s, `/readyz` was 503 everywhere, `doctor` reported a stall, and `busy` had the cause `deduplication_full`.

**Cause.** Any refusal at that limit made the replica unready for 5 s, although the limit had become one on the rate.

**Fix.** The replica is unready only if its share has no room for any client and it has admitted nothing for 5 s. That depends on no refusal, so it also holds while a load balancer sends nothing.
Throttling shows as `busy` with the cause `deduplication_table`, and in the alert `StockadeReplicaBusy`.

**Tests.** `replica_that_throttles_a_client_at_the_deduplication_limit_stays_ready` and `reports_a_full_table_exactly_while_no_message_is_admitted`.
Two tests had required the wrong state. `full_deduplication_table_is_named` now fills the table by lowering its size.
