# `doctor` named no filler on hosts that are short of CPU

Shedding lowers the limit to 60% of the provisioned rate, but `doctor` named fillers only once the lanes used 80% of the limit that it computed without shedding.
The status now states the limit, and `doctor` uses the `f + 1`-th lowest stated one if that is lower, so `f` members cannot lower it.

Test: `doctor_names_the_member_that_uses_up_the_capacity` shows it only on a busy machine. Of 16 copies on 8 cores, 5 passed within 12 s before the change, and all after it.
