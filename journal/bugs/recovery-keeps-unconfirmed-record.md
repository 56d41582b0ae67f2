# A recovery kept an unconfirmed record, which no service applies

Found by a model tester of the fixes. Two survivors had each repaired one block from the other. After the recovery, three of four services never started.

**Cause.** A backup's report did not list unconfirmed records, so the plan neither merged the confirmed copy nor named the block.

**Fix.** Verification executes such a repair, and `restore` and `apply` store the result, also on a surviving disk. Any other unconfirmed record causes a merge if another backup has it confirmed, and is otherwise named as unappliable unless a snapshot covers it.

**Cost.** `apply` reads each block record of the member's log once.

**Test.** `recovers_a_confirmed_record_from_an_execution_or_another_backup`.
