# After an exit on an old kit, every node stayed `closing`

**Found by** a model tester, on real processes: the head had settled two checkpoints back, and no node gave a statement, a balance or an outside owner's page.

**Cause.** The state was loaded only from checkpoints and the log, which had been cut past that snapshot.

**Fix.** The final state is then rebuilt from history, as `headwater claim` does. It runs no further round, so it needs none of what history lacks.
The node then settled, but statements still failed: history keeps only some certificates. So the final round is served with the one that the ledger settled on.

**Test.** `a_head_that_settled_on_a_snapshot_from_before_the_log_is_rebuilt_from_history`.

**Cost.** Each start of such a node replays its history from the first round. If that has expired, it still stays `closing`.

**Still open.** That last case, in `a_node_settles_on_a_snapshot_from_before_its_log_with_no_old_history`. Nothing that the node has leads to that state: later history names the entries that were spent, but not what each held.
A model tester also showed it for a node on an empty disk. Its peers have the history, but a node fills in only below a round of its own. Filling in from the final certificate down mends that: see [final-state-from-late-history.md](final-state-from-late-history.md).

**With an object store** the same tester found the first fix void: a part that was being downloaded counted as missing. The load now waits for each download, in `a_head_that_settled_before_the_log_is_rebuilt_from_the_store`. If the store was down just then, the node needed a restart, until that same fix.
