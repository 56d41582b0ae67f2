# The state sync test often attacked nothing

Found by running CI repeatedly: `restores_a_snapshot_while_f_holders_withhold_and_corrupt_chunks` failed in 6 of 24 runs, because no
chunk was requested from a hostile holder.

**Cause.** Members 0 and 1 were hostile, but the fetcher selects holders by measured cost, and 13 chunks need not reach all six.

**Fix.** The first holder that is asked for a chunk withholds. The fetcher must then ask a second one, which corrupts. The test now
requires both attacks, where it required one. The product is unchanged.

**Test.** The same one: 24 of 24 runs pass on a loaded machine.
