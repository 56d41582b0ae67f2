# A hostile member chooses when an approved change takes effect

A model's review of the membership rules found it. Each signer checks that the next epoch has a running quorum, but a proposal stays open for seven days. A hostile
member can add the last approval days later, when another member is down and nobody is ready to start the added one.

**Cause.** `--add`, `--replace` and `--rekey` count a member before it runs, so that member uses up the fault budget until an operator starts it.

**Attempt.** Proposals without learners ended after one day. The test passes, but the hostile member still picks any moment of that day, and operators who take
longer must start again. It was not kept.

**Why no rule closes it.** Take two executions with the same first `q - 1` approvals, and the last one ordered a time `t` later. In one the last signer is honest
and slow, and in the other it is hostile. The logs are equal, so every `t` that operators may take is open to the hostile member too. A check of the running members at
the adoption does not separate them either: the hostile member runs until the epoch begins, and the other member may fail just after it. Only a change that waits for
its new member is safe at any time, which `--add-learner` does.

A second model tried to refute this, and found that it holds only while each member approves once. It built neither of these designs:

- `member propose --add` could propose a learner, as `fleet approve` does. That covers additions, and changes their documented steps.
- An adoption could need `f + 1` approvals from the last minutes, so that one honest operator is present. Slow operators would approve again, and the proposal would
  still last seven days. That needs a record that signs a block time, since anyone can replay an approval from the log.

The bug is therefore open, and not impossible to fix. The second design was not built: in a group of 40, every slow change would need 14 operators to act within
minutes of each other, which is more common than the attack.

A third model examined two more, and built neither:

- A lifetime of an hour would let the signers wait for the outcome. But `fleet approve` replaces a host that lost its keys with approvals from a quorum of hosts, in any
  order, and has no learner form for that. Slow operators could then never replace it.
- A late quorum could wait for a statement of each new key that signs a recent block time. That needs only the new member's operator, keeps the seven days, and covers all
  three changes. It needs a new record, new stored state, a command and a step in `fleet`, since the new process of `--replace` or `--rekey` cannot link before the
  adoption. This is the design to try next.

**Test.** `withheld_approval_does_not_adopt_a_change_days_later` is expected to fail.
