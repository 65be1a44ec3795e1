# A group had no leader after a settlement below its best certificate

Found by a model tester, on real processes.

**How it showed.** After a restart one node won the term and stayed `joining`. The group served no peer, so one that had lost its disk never got the history.

**Cause.** The state had gone back to the settled snapshot. Leading asked the log's memory for the rounds after that, and the memory starts at the log's own certified round.

**Fix.** Once the head is over, leading needs no rounds. It costs nothing.

**Test.** `group_hardships::a_group_has_a_leader_after_a_settlement_below_its_best_certificate`.
