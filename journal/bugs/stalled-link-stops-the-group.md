# One stalled link stopped a group that needs every vote

**Found** by a model's traces on 50 one-core hosts: 16% of the messages over 550 ms waited for one member that lacked a prepare which the others had.

While `f` members do not vote, a member commits only with the prepare of every other honest member, and every certificate needs its commit. Single links stalled for 200 to 400 ms, and nothing replaced them.

A member now requests the newest certificates once `f + 1` members show one that it lacks, by their commit votes or heights. It asks the nearest that has answered its last request, at most once per block interval.
The answers are the frames of the [leader's collection](../vote-collector.md), so there is one path for verifying them.

| Option | Result |
|---|---|
| Fetch the few missing votes | A prototype. It needs a quota of signature checks, and fails where a hostile signer has sent the requester another vote |
| The leader pushes the prepare certificate to members whose commit is late | It does not repair the leader's own links; not built |
| Request on the evidence of one member | A liar could then cause a request per block; not built |
| Fetch whole certificates | Chosen. Each verification replaces that of the same height's votes, or proves its sender faulty |

A link with deferred commit votes shows the evidence only with the next slice, so its repair takes up to an interval longer. Hostile members that show a certificate and do not answer delay the first repair by an interval each.
The repair made no difference in `full_hosts.toml`, whose links do not stall, and its gain on real hosts was not measured by itself.

Test: `stalled_link_does_not_stop_a_group_that_needs_every_vote`.
