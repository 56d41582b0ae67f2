# Light clients were refused when the stall allowance ended

**Cause.** A lane may hold 1.5 s of its guarantee under a new leader, until the group is at its capacity. A queue that an earlier limit had admitted raised the light clients'
limit only once the lane was limited, which takes the target delay. Until then, 1,460,000 waiting bytes met a limit of 540,000 in the unit test.

**Fix.** One formula serves both states. The limit of the heaviest client is unchanged.

Test: `light_client_is_admitted_if_the_stall_allowance_ends_before_the_lane_is_limited`.
