# The simulator checked a duplicate before the output of its block

Found by seed 2,000,000,060, as a violation of `ExactlyOnce`. A hostile leader's certificate made host 4 the first correct member to deliver a block. A retry arrived in the same step, and rightly got its index.

**Cause.** The checker learns of a block from the outputs, which the simulator took only at the end of the step. The product was right: the block had a certificate.

**Fix.** Before it checks a duplicate that it does not know, the simulator executes that host's pending outputs. The index must still be that of the agreed log.

**Test.** That seed. A change of the timing can make it miss the case, so it is not in CI.
