# A large submission exceeded the service's admission timeout

Found by a model tester of the connectors. With 2 ms per `admit_payload`, `submit_messages` saved none of 1,000 messages, and made replicas unready.

**Cause.** One call held a whole submission, or up to 1 MiB of them, and had a fixed timeout of 2 s.

**Fix.** A call starts with 256 messages, and grows to the number that is expected to take 1 s. After a timeout the same messages are judged again, starting with 16. Only the timeout of so small a call makes the service `failing`.

**Cost.** A service that hangs in a large call is `failing` after 4 s instead of 2 s. Submissions are still judged in order of arrival, so another client waited 4.3 s behind 10,000 such messages.

**Test.** `submission_that_times_out_is_judged_in_smaller_calls` and `service_fails_once_the_smallest_call_times_out`.
On real processes, 1,000, 10,000 and 50,000 messages are saved in 2.3, 11 and 74 s, and 1,000 at 20 ms each in 22 s. No replica was unready.

## That fix halted admission

A model tester of the calls found two cases in which other clients' messages expired for over a minute, while every replica was ready.

**Cause.** After a timeout, 16 cheap messages raised the limit to thousands, so 500 cheap messages before 500 costly ones timed out every 2 s. And the queue was bounded only in bytes, so a burst queued minutes of checks.

**Fix.** A call at most doubles. Each call takes the submissions with the fewest unjudged messages first. After 5 s, the judged part of a submission is admitted and the rest gets `busy`.

**Cost.** A burst that needs over 5 s of checks gets `busy`, which the Rust client returns unless `retries_busy` is set.

**Test.** `cheap_messages_before_costly_ones_cause_few_timeouts` and `burst_delays_a_small_submission_by_one_call_and_ends_at_the_timeout`. The two earlier tests now use a simulated clock.
On real processes, the other client saves every message within 2 s beside the mixed batch, 10,000 messages at 10 ms, and 60,000 at 2 ms.
