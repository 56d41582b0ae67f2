# A subscription never receives a message whose transfer takes over 24 s

Found by a model tester of the API, on real processes. 24 Rust subscribers shared a downlink of 1 MB/s and replayed messages of 2 MB. In 200 s they received 6 MB, and 22 received nothing.
Without page eviction they received 42 MB; at 1.15 MB/s the figures were 146 MB with eviction and 56 MB without.

**Cause.** The client sees only whole pages, and discards a stream after `MAX_STALL_TIMEOUT`. A page of one message cannot be shortened.

**Open.** No fix was attempted. A longer timeout also lengthens the delay that a hostile replica can cause.

**Test.** `subscription_receives_a_message_whose_transfer_takes_30_seconds`, an expected failure. It passes with a message of 200 kB.
