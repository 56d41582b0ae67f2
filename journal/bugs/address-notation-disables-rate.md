# An address in another notation disabled a client's rate

Found by a model tester. With `192.0.2.7:51000` in `X-Forwarded-For`, 112 to 126 messages were saved where the rate allowed 14. `[api.clients."2001:db8::7"]` never applied.

**Cause.** Only a bare address was parsed, and otherwise the request counted as the proxy's. So did a header whose earlier entries, which the client writes, were not ASCII. A policy was found by the text that the status shows.

**Fix.** The last entry is parsed alone, with or without brackets or a port. An entry of `[api.clients]` that is an address applies to that address's client. Two such entries with different values for one client are an error.

**Tests.** `rate_applies_to_a_forwarded_address_in_any_notation` and `different_policies_for_one_prefix_are_rejected`.
