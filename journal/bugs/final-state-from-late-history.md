# A node stayed `closing` although history led to the final snapshot

**Found by** model testers, on real processes: a node on an empty disk after a settlement on an old exit kit, and one whose object store was down at its start.

**Cause.** Two gaps. A hole in history had to end at a round that the node held, so it never asked for the final rounds. And it tried to rebuild the final state from history
only once, at a load.

**Fix.** The settled certificate is the end of history: what is lacking up to it is a hole like any other, and its header ties the newest round. Peers, mates, the object store and
segments that were set aside all fill it. That hole is never given up. Whenever history leads from the state's round to the final one, the member loads again, with rests that grow to a minute.

| Option | Verdict |
|---|---|
| Load again on a timer | Each try replays all history, also where it cannot succeed. |
| Show `settled` with no state | Balances, pages and outcomes are read from the state, and each would need an "unknown". Not built. |

**Cost.** While nobody has the final rounds, older holes get no turn at the peers.

**Tests.** `an_empty_or_old_node_settles_on_a_snapshot_from_before_its_peers_logs` in the simulator, and `a_node_settles_once_the_store_that_its_final_state_needs_is_back`. Both were expected to fail before.
`an_empty_node_settles_on_a_snapshot_that_only_its_peers_history_leads_to` shows the first on real processes.

That left a node whose oldest history has expired: see [the-final-state-expired.md](the-final-state-expired.md).
