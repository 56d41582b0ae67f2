# A new leader never ordered its own backlog beyond a lowered window

A model tester found it with one change that lowered `lane_window_bytes` to 512 KiB and made a member with 1 MB of unordered messages the leader. That member saved no message of its own for the rest of the view.

**Cause.** The collector trimmed every lane to the window. Other members send the dropped batches again, but a leader inserts its own only once.

**Fix.** Only the other members' lanes are trimmed. The own batches share their memory with the sender, and a block still takes at most one window of them.

**Test.** `new_leader_orders_its_own_backlog_beyond_a_lowered_window`.
