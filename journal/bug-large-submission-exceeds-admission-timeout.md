# A large submission exceeded the service's admission timeout

Found by a model tester of the connectors. With 2 ms per `admit_payload`, `submit_messages` saved none of 1,000 messages, and made replicas unready.

**Cause.** One call held a whole submission, or up to 1 MiB of them, and had a fixed timeout of 2 s.

**Fix.** A call starts with 256 messages, and grows to the number that is expected to take 1 s. After a timeout the same messages are judged again, starting with 16. Only the timeout of so small a call makes the service `failing`.

**Cost.** A service that hangs in a large call is `failing` after 4 s instead of 2 s. Submissions are still judged in order of arrival, so another client waited 4.3 s behind 10,000 such messages.

**Test.** `submission_that_times_out_is_judged_in_smaller_calls` and `service_fails_once_the_smallest_call_times_out`.
On real processes, 1,000, 10,000 and 50,000 messages are saved in 2.3, 11 and 74 s, and 1,000 at 20 ms each in 22 s. No replica was unready.
