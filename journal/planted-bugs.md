# Planted bugs that survive renames

## Problem

A script applied 277 text substitutions, one at a time, and required a test to fail for each. Any rename or reformatting broke a pattern, and CI checked only that the patterns
matched, because each mutation needed its own build. A rewrite therefore had to repair the list, and nothing showed that the tests still detected the bugs.

## Options

| Option | Survives a rename | Cost per bug | Verdict |
|---|---|---|---|
| Text substitutions or patch files | No | A build | Replaced |
| cargo-mutants | Yes | A build: 4 s in `stockade-gossip`, which has 1,069 mutants; consensus has 2,654 and accountability 499 | Kept for use by hand. It caught all 27 mutants of `credit.rs` in 2 min. It cannot express a bug such as sending before a sync, and no list of rules results |
| A call of `is_bug_planted` beside the rule, selected by an environment variable | Yes | Three runs of one test, with no build: 10 s for 51 bugs | Chosen for the safety rules |

The cost is one more condition in each rule. It is the constant `false` without both the feature `planted-bugs` and debug assertions. Either alone would not do: a debug build of a
user's program would have the hooks, or `cargo test --release` would leave them in `target/release`. CI checks that only dev-dependencies enable the feature.

The list names one test per bug only to save time. If that test is renamed, the script searches the others, which takes up to the time of the whole suite.

The 18 earlier safety mutations are all planted bugs. The other 259 disabled rules of performance and liveness; their tests remain, but only cargo-mutants now checks those tests.

## Results

Of the first 50 bugs, 5 survived all 727 tests of the crates without I/O and of the simulator. Each now has a test.

| Bug | Rule that no test covered |
|---|---|
| `view_start_without_quorum` | A view start needs a quorum of validly signed reports |
| `unverified_anchor_certificate` | Its anchor needs a valid certificate |
| `certificate_of_other_epoch` | A certificate is valid only in the epoch that it names |
| `unjustified_epoch` | A voter prepares a closing block only for an epoch that the log justifies |
| `prepare_below_last_prepare` | A voter does not prepare a certified block at a height where it has prepared another |

**What failed.** At first one failure with the bug and one pass without it counted as a detection. A search then credited a bug in the merge of backups to an unrelated test that
failed once in 100 runs. The failure must now repeat.
