# A node that had returned could still hold its API port

Found by a test that restarts an embedded node, and failed once with `AddrInUse` on a loaded machine.

**Cause and fix.** The runtime was shut down in the background, so its listener could outlive `run_service`. The node now waits for it.

**Test.** Every test of `divergence.rs` that restarts a node has this race.
