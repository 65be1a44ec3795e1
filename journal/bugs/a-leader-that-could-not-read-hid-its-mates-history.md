# A leader that could not read hid its mates' history

**Found by** a model tester, on real processes.

**How it showed.** In an idle head, only the leader's disk gave read errors, or hung. For all of 45 s no node answered a look-up, a receipt or a resend of a saved transfer, though both followers had it. A new transfer ends that, as the leader then fails to write and hands over.

**Cause.** Every look-up goes to the leader. Another node was asked only if its history began earlier.

**Fix.** After `not_here_yet`, a node whose history is as long is asked too. Only a final answer from it replaces the leader's.

**Reads that hang** stayed open for a release, as such a leader gives no answer until the caller's deadline.

| Option | Verdict |
|---|---|
| Ask a second history while the first is silent | A resend looks like any new transfer, so under overload every slow transfer would cost a second look-up. |
| Hand over after 2 s, so that the first look-up still succeeds | A starved leader can take that long, and each hand-over adds to the load. |
| Hand over once no read for a client has ended in 5 s | Chosen. It is the limit for a hung log too. The node then counts as slow for 30 s, so three overloaded nodes cannot keep passing the lead. |

Only the last was built, and it has run only in the simulator. The count is kept across changes of role, or a deposed leader would pass for sound while its jobs still hang.

**Cost.** In a group, `not_here_yet` costs a second look-up. Look-ups fail for the first 5 s of a hang.

**Tests.** `every_node_answers_although_the_leader_cannot_read_its_history` and `every_node_answers_although_an_idle_leaders_reads_hang`, each with a mutant.
