# Replicas gave negative answers for saved messages

Found by model testers of the clients' record, of publicly known failures and of the clients. A replica answered `unknown` up to
94 s after the receipt, after a suspend, or 100 ms behind the entry replica. A cut-off replica sent subscribers empty pages
without end.

**Cause.** Absence was inferred from timers: any delivery within 2.5 s counted as evidence, however old the block.

**Fix.** A negative answer or a service query waits for a block with an own batch that was sealed after the request. No earlier
certificate can be above that block. Heights reported by a quorum would not do, because a hostile member can hold the only
certificate. Such answers now take one commit, and polling makes an idle group write blocks. After a stall of 5 s, readiness needs a new own
batch. `is_ready` remains an estimate:
without a round trip after the request, a partition looks like silence.

A second model tried to refute this, and could not for an immediate answer. A readiness probe that waits for a read barrier would be exact, and would take a
commit.

A third model examined two more ways for `replica_that_is_cut_off_is_not_ready_once_it_lacks_a_message`, and built neither. Take two runs that are equal until the partition. In one the others save a message, and in the
other the replica's packets are merely late. It has the same inputs in both, so it must be unready whenever it has heard nothing for the others' fastest commit, which links of any speed make arbitrarily short.
The only way out is a lease, for which the others would wait before they save without it; every partition of one member would then stall the group. A barrier in `/readyz` alone would leave `is_ready` as it is, make each
probe write a block, and fail the probes of all members together during a change of the leader.

A fourth model tried to refute this, and could not. Without a bound on delays, the two runs stay equal at the replica until a packet arrives.

**Test.** `ready_replica_that_is_cut_off_gives_no_negative_answer`, `read_barrier.rs`, and
`test_replica_that_has_just_lost_its_quorum_gives_no_negative_answer` on real processes.
