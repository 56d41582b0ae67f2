# Withdrawing only the wrong results

A service that was wrong once [can have given right results later](bugs/reset-withdrew-right-results.md), and an archive may have their only copy. When it is reset, nothing local tells the two apart for the last seconds.
Only the last option was built; the others fail by reasoning.

| Option | Why not |
|---|---|
| Wait for the certificates before withdrawing | With one member down no quorum signs, and a timeout would decide a loss. The offline command cannot wait at all |
| Withdraw only the contradicted blocks | A wrong result that has yet to be compared would be signed again, and two repaired members of four would prove it |
| Let the replay decide | The replay can run under wrong rules too, and a snapshot skips blocks |
| Restore any withdrawn result that a quorum confirms | It would undo earlier withdrawals of results that a quorum computed under wrong rules |
| **A suspension, which the members' unsigned roots decide** | Chosen |

A block needs `f + 1` equal roots, and also a quorum without another root. The first condition alone would let the larger side of a split confirm its own results while it withdraws them one member at a time.
A suspended block counts as absent for the others, so the right side of a split continues as soon as the wrong side has run the command.

## What remains

- A block without a quorum's certificate stays suspended if the others have pruned its root, and its window has a wrong result. `--include-confirmed` or renaming its file to `.withdrawn` ends that.
- A withdrawn result is not replaced by the right one, so an only archive lacks that block's results once the others have pruned them.
- A restore from an untrusted backup omits the suspended results that no quorum has signed, and reports them as unproven.
