# A hostile member chooses when an approved change takes effect

A model's review of the membership rules found it. Each signer checks that the next epoch has a running quorum, but a proposal stays open for seven days. A hostile
member can add the last approval days later, when another member is down and nobody is ready to start the added one.

**Cause.** `--add`, `--replace` and `--rekey` count a member before it runs, so that member uses up the fault budget until an operator starts it.

**Attempt.** Proposals without learners ended after one day. The test passes, but the hostile member still picks any moment of that day, and operators who take
longer must start again. It was not kept.

**Why no rule on approvals alone closes it.** Take two executions with the same first `q - 1` approvals, and the last one ordered a time `t` later. In one the last signer is honest
and slow, and in the other it is hostile. The logs are equal, so every `t` that operators may take is open to the hostile member too. A check of the running members at
the adoption does not separate them either: the hostile member runs until the epoch begins, and the other member may fail just after it. Only a change that waits for
its new member is safe at any time, which `--add-learner` does.

A second model tried to refute this, and found that it holds only while each member approves once. It built neither of these designs:

- `member propose --add` could propose a learner, as `fleet approve` does. That covers additions, and changes their documented steps.
- An adoption could need `f + 1` approvals from the last minutes, so that one honest operator is present. Slow operators would approve again, and the proposal would
  still last seven days. That needs a record that signs a block time, since anyone can replay an approval from the log.

The second design was not built: in a group of 40, every slow change would need 14 operators to act within
minutes of each other, which is more common than the attack.

A third model examined two more, and built neither:

- A lifetime of an hour would let the signers wait for the outcome. But `fleet approve` replaces a host that lost its keys with approvals from a quorum of hosts, in any
  order, and has no learner form for that. Slow operators could then never replace it.
- A late quorum could wait for a statement of each new key that signs a recent block time. That needs only the new member's operator, keeps the seven days, and covers all
  three changes. It needs a new record, new stored state, a command and a step in `fleet`, since the new process of `--replace` or `--rekey` cannot link before the
  adoption.

**Fix.** A fourth model built that design. Under rules version 2, a proposal that is older than 15 minutes also needs a `Confirmation` from the last 15 minutes by the key of
each member that gets a new incarnation. That includes `--reinstate`, which had the same fault. `member confirm` and `fleet apply` sign it, after the same check of the running
quorum as an approval. A hostile holder of that key gains nothing by its timing, since its member is among the `f` anyway.

- A confirmation counts only after a quorum has approved, so `f` members cannot fill a replica's queue of records with valid ones.
- A signer refuses a postdated proposal, whose approvals a hostile entry replica could keep until the proposal counts as new.
- A recovery dates its proposal with the block that orders it, so it needs no confirmation.

**Cost.** A new record, and 9 bytes of state per incoming member. Slow operators run one more command; in a fleet it is the `apply` that they ran anyway. Operators of
several incoming members must act within 15 minutes of each other, and each of them can block a late proposal. A hostile member still picks a moment within 15 minutes of an
operator's action, and an incoming member still uses the fault budget until it is started.

**Tests.** `withheld_approval_does_not_adopt_a_change_days_later` and the others in `stale_approvals.rs`; on real processes
`late_key_rotation_waits_for_the_confirmation_of_the_new_key` and `late_replacement_waits_until_the_new_host_applies_the_manifest`.

**Rerun.** Groups of four processes got the last approval of an `--add`, `--replace` or `--rekey` after 905 s, with one member down. `66b9789` halted in all three cases. With the fix
each kept saving, refused the confirmation, and adopted it after a restart of all members. So did an `--add` that was proposed before an upgrade, and one in a group of seven with two
down. That group could replace or rekey one of the two while both were down.
