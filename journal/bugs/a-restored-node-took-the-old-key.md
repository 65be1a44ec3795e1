# A restored node took the old head key from mates, and so did any node a dropped next key

Found by a model tester, reading the code. Both were then shown on real processes.

**How it showed.** A group had replaced a stolen key, and its settings still named both. A node came back from a backup, and linked to a process with only the old key. Mates are believed, so that one could lead it, or have it close. The window lasted until the node had caught up with the turn, and without the ledger for ever.
A next key that was taken out of the settings, as after its own theft, also let mates in until a restart.

**Cause.** The keys that admit mates followed the node's own seat, which its disk decides, and the list only grew.

**Fix.** They are now the key of the newest known manifest, and a next key that the settings name now. A node that has a next key asks the ledger before it links to one that lacks it.
The announcement counts, and not the turn, because the ledger shows the turn only afterwards. By then all three have the key, or the group could not have approved. A dropped key no longer counts for that check either.

A model reading this fix found that a ledger which answered "no such head" counted as one that shows the old key lasting. A URL that is stuck before the head's opening says that too.
That answer now lets nobody in (`a_ledger_that_lacks_the_head_does_not_vouch_for_the_old_key`). So before a head opens, nodes with a next key link only to each other.

| Other option | Verdict |
|---|---|
| Ask the ledger once, at the start | It misses a node that was paused or cut off during the turn. |
| Demand the next key as soon as a node has it | A node that restarts before its mates have been edited would be out of its group. |
| Have the member forget a dropped key too | An approval that has left may still bring that key in, and the node would halt. |

**Cost.** While only some nodes have the next key, a new link between the two kinds needs the ledger. A link from before the announcement still lasts until its node sees that.

**Tests.** `a_node_that_is_restored_after_the_turn_lets_nobody_in_with_the_old_key` and `a_next_key_that_is_taken_out_of_the_settings_lets_nobody_in`. A first version wiped the node, and lost the race: with a ledger at hand it learns of the turn in milliseconds.
