# Scenarios for hostile leaders and filler

The leader monitor and the budget rest on round trips, claims and delays that attackers control. Only scripts inside the simulator's tests showed that, and they
cannot run on real processes. A replacement needs scenarios that fail first, and that depend on none of the rules which it deletes.
