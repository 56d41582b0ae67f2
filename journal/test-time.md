# The time of `.ci/run`

## Problem

A cold `.ci/run` at `96fea77` took 19 min 24 s on 32 cores, for 39 min of CPU time: two cores were busy on average. `cargo test` ran the test
binaries one after another, each as long as its slowest test, and six serial pytest runs followed. Most tests wait for replica processes or timeouts.

## Measurements

All runs are cold unless marked, on one machine with 32 cores that other builds and tests shared. The load average was 15 to 60, so each figure is one noisy run.

| Step | `96fea77` | `790dde01` |
|---|--:|--:|
| Debian's packages | 17 s | Already installed |
| Python environment | 29 s | 35 s, beside the build |
| Build of the tests | 39 s | 39 s |
| Rust tests | 391 s with the doctests | 101 s |
| Doctests | | 16 s, concurrent |
| Python tests | 624 s | 86 s, concurrent |
| Monitoring tests | 52 s | 42 s, concurrent |
| rustfmt, ruff, mypy | 11 s | 16 s, concurrent |
| clippy | 34 s, concurrent | 39 s, concurrent |
| **Total** | **1,164 s** | **141 s** |
| CPU time | 39 min | 42 min |

| Change, by itself | Before | After |
|---|--:|--:|
| nextest with 20 threads, in its default order | 391 s | 155 s |
| nextest with 32 threads, the longest tests first, and a low priority for those without a clock; these three were not measured apart | 155 s | 101 s |
| One pytest run with 6 workers, with the monitoring tests | 676 s | 130 s |
| Concurrent steps: their sum, and the total | 379 s | 141 s |
| [A paused clock](#the-clients-clock) for the Rust client's tests: the slowest, and the sum | 76 s, 566 s | 2 s, under 20 s |
| [Planted bugs](planted-bugs.md), a new check of 51 bugs | | 10 s more |

`.ci/test --quick` ran 831 tests in 27 s on six threads, with 125 s of CPU time.

Pinned to two shared cores, a cold `.ci/run` at `a243f57d` took 38 min 35 s: 7 min for the installation and the build, 21 min for the Rust tests and 6 min for the Python tests.
Its CPU time was 42 min, so two cores need at least 21 min. One test of 1,610 failed, the last in the table of flaky tests.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Keeping tests with real timeouts from starving | One test per core, since the process tests used 0.5 core on average, and `nice` for the simulator and the other tests without a clock | A nextest test group has a fixed size, which cannot suit both 2 and 32 cores |
| Python | One run over all packages, with work stealing. `--import-mode=importlib` allows equal file names | A run per package leaves workers idle, since the client's tests are 70% of the time |
| Few cores | Below eight cores the steps run one after another | Concurrent steps would triple the load on two cores |
| Ports | An abstract Unix socket locks each range of 16 ports, in Rust and Python alike | The three Python allocators released their ports before use. A TCP listener beside the range, as in Rust before, needed one search range per group size. A lock file does not have the scope of a network namespace |
| Compile time | Unchanged. It is 39 s of the 141 s, and its critical path is the chain of optimized crates from `stockade-types` to the simulator | Level 0 for those crates doubles the time of the simulator's tests, see [test-build.md](test-build.md) |

Without cargo-nextest on the machine, compiling it adds 13 min of CPU time once.

## The client's clock

Tokio's paused clock jumps to the next timer whenever every task waits, which includes waiting for a loopback socket. The client therefore has in-memory
connections behind its feature `testing`. Five tests keep the real clock, because they need a socket's error or the threads of the load generator or the runtime.
The wall clock is not paused. The tests that involve it set block times far from it.

Two tests then failed on every run: the client reused an epoch check whose timestamp equaled that of the call. A real clock hid that by advancing between the two. The comparison is now strict.

## Flaky tests

No test is retried. The causes of the flaky tests in [test-build.md](test-build.md) and in `bugs/` were already fixed. These are new.

| Test | Reproduction | Cause | Fix |
|---|---|---|---|
| `link_lasts_at_a_round_trip_above_the_idle_timeout` | 2 of about 250 pairs | [The product](bugs/handshake-expires-after-adoption.md) | The handshake's timeout |
| The key-value tests that fill a small disk | With each sync delayed by 120 ms, one timed out while filling; with 250 ms, three. The original timeouts left no log, so this is the likely cause and not a proven one | They save 30 to 80 messages in sequence within 90 s, each with several consecutive syncs on a disk that other programs share | Their data is in `/dev/shm` if that has 4 GiB free. With a container's 64 MiB, which is below a replica's reserve, no message was saved. Limits and workloads are unchanged |
| `replica_with_an_empty_disk_is_ready_only_with_the_retained_blocks` | Once, with syncs of 250 ms: `DirectoryNotEmpty` after the node had returned | The product: by the code, nothing joined the thread that writes snapshots | The node joins it |
| `retry_gets_its_final_answer_while_the_service_is_down` | 4 of 400 runs | The test stopped the service and waited for the state `down`, which is also the state at a start. It could read that old status | It first waits for `current`. 0 of 800 runs failed |
| `damaged_only_archive_is_removed_only_beside_a_learner_and_a_backup_keeps_its_blocks` | 1 of 14 runs | The damaged batch followed another of its lane in the same block, probably a barrier. A restore rightly refuses the earlier batch as unverified | The damaged message is in the bulk lane, which has no barriers. 0 of 40 runs failed |
| `keeps_every_item_until_it_is_pruned_or_damaged` | Once at `a243f57d`, with seed 8: `get_unconfirmed_ranges` lacked an unconfirmed record | By the code, the simulated power loss copied the directory while a file was being replaced, and missed it | The copy, in `9ec4d2f9`. 0 of 146 later runs failed |

**Wrong guess.** The key-value timeouts looked like a shortage of CPU. Twelve of those tests at once on one shared core took 136 s each, and passed.
