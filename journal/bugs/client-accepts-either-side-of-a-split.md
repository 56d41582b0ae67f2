# A client accepted the results of either side of a split

A model tester ran two of four services with wrong rules. Until the replicas found the split, each side proved its results with `f + 1` signatures, and clients believed whichever member they asked.

| Option | Outcome |
|---|---|
| Require a quorum's signatures | Not built. Results would be unreadable with `f` members down and one service stopped, and for good once only `f + 1` current keys can sign an old result |
| Require a quorum for young blocks only | Not built. A split is found after the services apply a block, which can be long after its timestamp |
| **Below a quorum, ask every member, and wait until all but `f` have answered without another proof** | Chosen. The `f + 1` signers of another result include one of them |

**Cost.** None for a quorum's proof, which replicas serve whenever they get one within 250 ms. A smaller proof costs one further call per member. Results are `unavailable` while more than `f` members stay silent or busy on that call.

**What remains.** If the other side's members are down or refuse, the client sees exactly what it sees when `f + 1` correct services run alone, and accepts. `needs_quorum` excludes that.

**Tests.** `neither_side_of_a_split_is_believed_but_the_only_running_services_are`, `test_neither_side_of_a_split_is_believed`.
