# `fleet approve` succeeded on every host, and the group did not match the manifest

Found by a model tester of the operator's tools. Dropping three of seven hosts stayed at four of five approvals. A parameter change
rotated the manifest's leader order.

**Cause and fix.** Only replicas in the new manifest approved; now each one in the state directory does, until it has left. A proposal
without an order rotates it, so every proposal now states the manifest's.

**Test.** `leaving_hosts_approve_and_the_leader_order_is_kept`.
