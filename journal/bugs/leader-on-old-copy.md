# A leader that started on an old copy of its disk was convicted

The threat model stated this limit, and a model tester of the core showed it without a hostile member. The only member that had the forgotten proposals was unreachable
when the leader started, so the leader signed their heights again.

**Cause.** A start can wait for only `q - 1` answers. Among honest members, a proposal is the only statement that conflicts when it is signed again.

**Fix.** A replica never proposes in a view that it may have led before its start, also on a disk that has never voted. Such a view needed the reports of `q - 1`
others. The replica takes the highest view that more than `n - q` members may have entered, and counts those that it has not heard.

Two earlier versions failed. The first barred every view of an epoch with a pending successor, which halted a restarted group. The second proposed once every
member had answered, and a model's review showed that this trusts a hostile witness.

A model tester of the core then had a member convicted without a hostile one. An epoch's first view needs no reports, and the guard barred it only if the epoch was pending when the
replica became a voter, which it may do 16 blocks behind. Now the first view of every later epoch is barred until a batch of this start is final. Epochs after that block
began after the start.

A copy from before the first start, while no block was final, still looked like a new group. Only the other members can tell the two apart. Each now grants view 0 of
epoch 0 to the first start of its leader that queries it, and the leader needs `q - 1` grants. Two such sets share at least `f` members. A member keeps its grant in memory,
so it grants only in the process that created the file `started`. A leader without grants is replaced like a silent one, and later views need none, so no group halts.

On four real processes with one down, a new group kept view 0. It became ready in view 1 after its leader had restarted on such a copy, and after two members had restarted before the first block.

A first version had no such file, and granted after the member's first synced vote. That delayed the first block by a one-way delay. Three simulator tests then failed; each also
fails on 1 to 4 of 30 other seeds without the change, and two depend on the phase of the first block.

**Cost.** A leader that restarts is replaced after the usual timeout, also when the whole group restarts. A new group can replace its first leader if that leader, or more than
`n - q` others, restart before the first block. An answer has one more byte.

**Not fixed.** A start still looks harmless if `f` hostile reporters conceal a view that only `f` honest members have entered; believing `f`
members would let them keep every restarted member from leading. Likewise, `f` members that are hostile or on copies from before their own first start can grant the first view twice.

A file copy has another inode and birth time, which storage could record. That would cover both, except after a rollback of the whole device. A group whose
directories were all moved would then have no leader while `f` members are down, unless the members told each other of the move. That was not built.

A second model tried to refute the concealed view, and could not from the disk's content. The `q - 1` reporters and the `q - 1` answering members share only `f`,
since the replica itself is the further fault. One more answer would close that gap, but `f` crashed members could then keep every restarted member from leading.

**Tests.** Those named `leader_on_...` in the simulator's `power_loss.rs`, one of which is an expected failure, `restarted_members_do_not_grant_the_first_view_again`,
`new_group_keeps_its_first_leader_with_f_members_down_and_the_first_answers_lost` and
`pending_epoch_closes_after_a_restart_of_all_members_but_one`.
