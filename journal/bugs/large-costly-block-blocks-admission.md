# After a large costly block, idle services refuse a light load

Found by a model tester, on real processes with default settings. The services applied 500 messages of 100 ms each. 5 s later, up to 88% of 200 cheap messages a second got `busy`, for 10 to 15 s.

**Cause.** [The earlier fix](slow-block-blocks-admission.md) weighted each block by its messages, so the small blocks that the estimate admitted could not outweigh this one. A pause of any length counted as 1 s.

**Fix.** The weighted mean counts only where it is below the plain mean, since its purpose is to remove the overhead of small blocks. A pause lowers the plain mean's weight for up to 30 s, to 5%.
A pause alone does not raise the rate, so filler after it is still limited. In the same case none is refused.

**Tests.** `idle_services_admit_a_light_load_after_large_costly_blocks`, `small_cheap_blocks_outweigh_a_large_costly_one`, `pause_lowers_the_weight_of_a_costly_block_without_lifting_the_limit`.

**Cost.** After a pause, fewer cheap messages raise the rate at which costly filler is then ordered. That was not measured.
