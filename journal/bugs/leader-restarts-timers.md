# A hostile leader ordered nobody's batches, and was never replaced

Found by a model tester of the protocol. One member claimed that lanes wait for its budget, filled the pipeline once a second and
replaced its links. None of 240,000 messages was saved, and every replica reported ready. A model's reading of the code found two
more ways: granting no credit for relays, and ordering one batch of each lane every 1.5 s.

**Cause.** The leader could restart each timer that measures a lane's wait. A new link dropped the overdue chains, a full pipeline or
a short lag dropped the backlog, a relay without credit started no timer, and any batch counted as service.

**Fix.** Only ordered bytes or a new leader end a wait. A new link only repeats the relays. A full pipeline or a lag pauses the
backlog. A relay's timer starts when credit is refused, and relays get the credit before the replica's own batches. Under
contention a lane must get a full batch, or all that it has, per round of fair queueing.

**Cost.** None under an honest leader. A hostile one can still hold lanes at a few kB/s.

**Tests.** `concealed_omission.rs` in the simulator, one test per way.
