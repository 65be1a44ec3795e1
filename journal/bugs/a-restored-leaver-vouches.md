# A leaver that is put back from a backup vouches for a later payment

Found by a model tester, on real processes, while testing a fix for [a wiped leaver](a-wiped-leaver-took-transfers.md). It is still open.

**How it shows.** The backup is from before the approval. While the node starts, a client resends a payment that was saved after the agreement. A lone node answered `saved` after 6 of 8 starts,
and never after a plain restart or with an empty disk. All had signed that payment, but a leaver cannot enforce it. In a group, the restored node briefly gave the look-up, the receipt or the balance.

**Cause**, from reading the code. Intake tests for exposure when it puts a question to history, and not when the answer comes. A group's node masks reads by its own exposure, which lags that of the leader that answers them.

**Not yet tried.** Test for exposure where an answer leaves, at the node that makes the answer.

**Test.** `departures::a_leaver_that_is_put_back_from_a_backup_vouches_for_no_later_payment`, which is expected to fail. It shows the lone node. The group's case has no test.
