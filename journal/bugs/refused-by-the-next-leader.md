# A transfer was refused for a missing input, and then saved

**Found by** a model tester, once, in a random run in which a group regained its leader. The cause was found by reading the code.

**Cause.** A node passes a transfer to the next leader if the last gave no answer. It hid that leader's `busy` or `stalled`, as the first may have
put the transfer in a round. But it believed `input_missing`, unless an earlier transfer was being retried at that very moment. The first copy
may be in a seal that only a peer holds, and run after its input has come.

**Fix.** Once two leaders have had a transfer, no refusal that could pass is told. It is tried again until its deadline, and is then `unknown`.
A `pending` transfer is in the log, so each leader knows its first copy, and its refusal stands as before.

**Cost.** A transfer whose input is really missing gets `unknown` after 2.5 s if it meets an election. Sending it again gets the refusal.

**Test.** `what_an_earlier_leader_may_have_taken_is_not_refused_for_a_missing_input`, which fails without the rule. The case was not repeated on real processes.
