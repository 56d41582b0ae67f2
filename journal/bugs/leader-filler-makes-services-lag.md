# A hostile leader's filler makes the services lag

Found by a model tester, and shown in the simulator. A leader's filler had no limit beside a stopped service, stayed just within the rate of the fastest service, or was ordered for a second at 20 times the services' rate.

**Cause.** The members tolerated the rate of the `q`-th slowest service, which is the fastest correct one or no limit. And they judged a block only once it was final.

**Fix.** The members exchange the derived rate in one more round, and tolerate the `q`-th lowest of those. It is at most that of the `f + 1`-th slowest correct service, whatever the leader states.
A member prepares no block that exceeds a share at the highest rate that a correct leader may still assume. The header bounds the number of messages, so only a block near that limit waits for its body.

**Tests.** `filler_of_a_leader_beside_a_stopped_service_leaves_the_running_ones_current`, `filler_of_a_leader_within_the_rate_of_the_fastest_service_leaves_the_others_current`, `sudden_filler_of_a_leader_leaves_the_services_current`.

**Cost.** A status of a group with services has about 6 more bytes, and a higher rate takes one more status to reach the leader. The prepares of a block wait for its body if its lanes' bytes, at 256 per message, would exceed a share.
A model tester measured that with 7 members, round trips of 300 ms, services of 20 ms and 30 messages/s of 30 KB: the median receipt took 1.18 to 1.25 times as long as without that load, and 1.11 times before the fix.
Estimating the count from a lane's earlier messages would let filler that starts with long messages pass. The cure is a message count in the header, which changes a signed format.

**What remains.** One block can use the whole tolerated wait of each of `f` colluding members, since the leader's first batch of a lane ignores the other lanes of its block.
