# A large message on a slow uplink was never saved

Found by a model tester of the clients and the API. At 150 kB/s, every attempt to submit 2 MiB failed.

**Cause.** `request_timeout_ms` limited the whole upload, whatever its size and progress. Python also ended each attempt after 15 s,
and Rust closed a connection whose ping waited 5 s behind the upload.

**Fix.** Each 100 kB that arrives extends the replica's timeout by 1 s, and Python's timeout grows with the size at that rate. A stalled
upload still ends. Rust waits 20 s for a ping. Both clients now save that message in 19 to 23 s.

**Cost.** A client that sends 2 MiB slowly holds its reservation for up to 31 s instead of 10 s. It could already renew it without sending a byte.
The Rust client replaces a connection whose packets are dropped after 25 s instead of 10 s, and hedges at other members meanwhile.

**Test.** `upload_that_makes_progress_may_exceed_the_request_timeout` and `connection_survives_a_ping_that_waits_behind_an_upload`.

**Hedges.** Another model tester found that 2 MiB at 120 to 160 kB/s can end as `outcome_unknown`, because the clients hedge after the time of an upload at 250 kB/s and the copies share the uplink.
With the time for 100 kB/s the test `upload_at_120_kb_per_s_is_not_hedged` passes, but a silent entry replica then holds such a message for 21 s of its 30 s instead of 8 s, and a restart of the
upload elsewhere may be too late. That fault is commoner, so the change was not kept. Hedging only a stalled upload needs its progress, which the gRPC libraries do not report within one message.

A second model tried to refute this, and found that the progress is not needed. At the present time for a hedge, a small call could ask whether the entry replica answers, and only then extend the wait.
A crashed replica would still cost 8 s and that call's timeout, and only a hostile one 21 s. It was not built.

A third model examined that design, and did not build it. A hostile entry replica answers the small call, or reads at 120 kB/s, which is the execution of the test. Any client that passes the test therefore
gives a hostile entry over 17 s. With the initial hedge delay, attempts for 2 MiB would start at 0, 22, 25 and 28 s of the message's 30 s, instead of 0, 9, 12, 16 and 22 s. With a third of the members hostile, a third of such
messages would take 22 s and more would expire, on links of any speed. The call would also need a connection of its own, since it waits behind the upload. Only measuring the uplink at other members separates the two cases.

A fourth model considered a limit of two concurrent uploads, and did not build it. By calculation the first then ends after 26 s at 120 kB/s, but two silent entries in a row would hold the message as long on any link.
The replica's heartbeats now report it, and postpone the hedge up to the time of an upload at 100 kB/s. The test passes.
