# Open: a host that is short of CPU gets no recoded slices

Known from a model's review. A leader that denies such a member its blocks raises p99 there from 283 to 522 ms in simulation. With spare CPU the same member stays within the bound.

**Cause.** A saturated host drops symbols itself, and cannot tell those from withheld ones. So it never states that it is starved, and requests each body instead.

**Attempts,** both in `recoded-slices.md` and `fleet.md`. Without the exception, recoded slices added to the load of such hosts. A limit on the host's own processing delay did not prevent that:
on 1,000 hosts, saturated ones stayed saturated. That needs no hostile leader, so the exception stays.

**Test.** `starved_member_that_is_short_of_cpu_stays_within_the_bound` is expected to fail.
