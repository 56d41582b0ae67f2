# A leader that started on an old copy of its disk was convicted

The threat model stated this limit, and a model tester of the core showed it without a hostile member. The only member that had the forgotten proposals was unreachable
when the leader started, so the leader signed their heights again.

**Cause.** A start can wait for only `q - 1` answers. Among honest members, a proposal is the only statement that conflicts when it is signed again.

**Fix.** In a view that it may have led before its start, a replica proposes only once every other member has answered. A late answer with a forgotten proposal
makes it rejoin.

**Cost.** A leader that restarts while another member is down is replaced after the usual timeout.

**Not fixed.** The view is taken from `f + 1` members, since the claims of `f` could keep every restarted member from leading. So a view that at most `f` of the
answering members had entered is not covered. Neither is a copy from before the first start, which looks like a new member's disk, nor a hostile witness.

A second model tried to refute the claim that such a start looks like a plain restart. It holds only for a rollback of the whole device. A file copy has another
inode and birth time, which the signing state could record; moving more than `f` data directories would then need an override. A leader that never proposes in a
view that it may have led also needs no honest witness, for one view change per restart. Neither was built.

**Tests.** `leader_on_an_old_copy_does_not_propose_again_before_every_member_has_answered`. A first version of the fix barred every view of an epoch with a pending
successor, which halted a restarted group: `pending_epoch_closes_after_a_restart_of_all_members_but_one`.
