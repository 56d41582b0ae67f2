# gRPC reflection exceeded the memory cap and blocked submissions

Found by a model tester of the clients and the API. One `monitor` client raised the RSS to 1 GiB, or made every submission `busy`.

**Cause.** Reflection quotes its request, of up to 4 MB, in responses and in trailers. Those were charged beyond the limit, or not
at all.

**Fix.** Reflection and health requests have at most 1 KiB, and each reflection stream is charged 256 KiB in advance. Certificates
that may not submit have an in-flight budget of their own, which raises the memory cap by `max_in_flight_bytes` where they are
configured.

**Test.** `reflection_quotes_no_large_request` and `requests_of_a_monitor_take_no_room_from_submissions`.
