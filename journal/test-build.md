# The time and reliability of the checks

## Problem

All checks must finish in 15 minutes on two cores from an empty target directory. With every dependency at
`opt-level = 2` and the workspace at 1, compiling the tests alone took 9 min 49 s on two contended cores.

## Options

The figures are user plus system time on a loaded 32-core machine, from a wrapper around each `rustc` call and each
test binary.

| Profile | Compilation | Simulator tests | Gossip tests | Process tests (three binaries) |
|---|---|---|---|---|
| No debug information; only cryptography, hashing, QUIC, types and consensus optimized | 409 s | 94 s | 22 s | 77 s |
| Also the replica, gossip and simulator crates at level 1 (chosen) | about 55 s more | 45 s | 6 s | 62 s |

The server, the testbed and their HTTP stack stay unoptimized: they are the largest units, and their tests mostly wait.
Level 1 raises the replica library from 6 s to 31 s, and repays that in the simulator.

Clippy costs 143 s. It now runs at low priority beside the Python tests, which mostly wait. Running it as the compiler
of the test build would save that time too, but the tests would then not run the code that `rustc` generates; not tried.

A cold `.ci/run` at cb088c1 took 13 min 48 s and 1,059 s of CPU time, pinned at the lowest priority to two logical CPUs
of a machine with a load average of 17 to 30. Compilation took 6 min, the Rust tests 4 min, and clippy 3 min, which is
86 s longer than the Python tests beside it. An idle two-core machine was not measured.

## Flaky tests

The test binaries ran in four concurrent loops, two on two cores each and two on all cores, at a load average of 60 to
150.

| Test | Cause | Fix |
|---|---|---|
| The client avoids a stalling replica | The client takes a receipt within half the typical latency of a hedge for the first replica's. The mock answered at once, so connection setup on a busy machine was the typical latency, and no hedge counted | The mock takes 200 ms to commit; the assertions are unchanged |
| All tests of the key-value service | They probed ports without reserving them, and failed only when two runs started together | A listener reserves each port; three concurrent runs pass |
