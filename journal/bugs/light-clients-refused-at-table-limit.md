# At the deduplication limit, light clients were refused beside a greedy one

Two model testers found it. Beside a greedy client with long lifetimes, 18 to 92% of the light clients' messages got `busy`.

**Cause.** Precedence kept an eighth of the momentary remainder, which was derived again every 10 ms and so fell to zero. A light client's shorter lifetime also lowered the limit itself.

**Fix.** The heaviest client leaves 1/64 of the share in every future second, and that part is refilled first. See [the derivation](../table-allowance.md).

**Cost.** A single client reaches 63/64 of the share.

**Tests.** `admits_light_clients_beside_a_greedy_one_and_reports_no_full_table` and `light_clients_are_admitted_beside_a_greedy_one`.
