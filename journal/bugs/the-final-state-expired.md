# A node with `keep_days` lost its way to the final state

**Found by** a model developer, as the case that [final-state-from-late-history.md](final-state-from-late-history.md) left, and by a model tester, on real processes.

**How it showed.** After an exit on an old kit, a node whose oldest history had expired stayed `closing`, though its peer had that history. And after an ordinary close,
a restored node said `settled`, and was `closing` for good at its next start.

**Cause.** Each start rebuilds the final state from a checkpoint and the rounds after it. The limit on history's age knew nothing of that: expired rounds were no hole, so nobody was asked for them,
and the log was dropped or pruned although it had their only copy.

**Fix.** Once the head has settled, nothing that leads from the newest checkpoint at or below the final snapshot up to that snapshot is dropped.

- The log is not pruned past that checkpoint.
- If the log does not lead all the way, those rounds do not expire. Those that have expired are a hole again, and are filled in.
- Before the log is dropped, history copies them from it.

The store works this out from its own files, as history expires at a start before any state is loaded.

| Option | Verdict |
|---|---|
| Write a checkpoint of the final state | A state from history lacks some of what a checkpoint has, and no header would vouch for the file. |
| Keep the log if history only extends it | A second kind of load, and no help where the log is already past the final snapshot. |

**Cost.** Such a node keeps those rounds in spite of `keep_days`, and may fetch all of the head's history again. The head has ended, so that is bounded, and filling in leaves the disk's reserve alone.

**Tests.** `crates/store/tests/store/settled.rs`, and `a_node_whose_old_history_has_expired_settles_before_its_log_and_then_needs_no_peer` on real processes.

**Later.** If no peer or store had those rounds either, the state was gone. [history-keeps-what-can-settle.md](../decisions/history-keeps-what-can-settle.md) ends that.
