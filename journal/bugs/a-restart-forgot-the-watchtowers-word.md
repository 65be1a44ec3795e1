# A restart forgot a watchtower's word of a close

**Found by** a model developer, in [an audit](../decisions/holds-on-a-close-audited.md), and then shown on real processes.

**How it showed.** A group was cut off from the ledger, whose operator [hurried a window](../decisions/a-hurried-window.md) past. Its watchtower told it of the close, and it held nothing.
Its nodes then restarted, with the watchtower down and their ledger URL stuck before the close. A payment was `saved`.
A lone node did the same if it was restarted with `[tower]` removed. One that still lists its watchtower waits for it, and is told again.

**Cause.** The word that ends a lease was only in memory, and the lease was also in a file.

**Fix.** A node with a watchtower passes its lease only to a process that will wait for that watchtower. The file says which kind wrote it.

| Weighed | Verdict |
|---|---|
| Logging the word, or removing the file when it comes | A kill or a failed write between the two brings the lease back. Nor does it cover a node that was down when its mates were told |
| A group's node inherits once its watchtower has answered | Safe, but it needs the core to tell an inherited lease from others, to save part of one block time |

**Tests.** `a_restart_gives_a_group_no_lease_that_its_watchtower_has_ended` and `a_bypass_gives_a_lone_node_no_lease_that_its_watchtower_has_ended` were both answered `saved` before.
`a_restarted_lone_node_waits_for_its_watchtower_and_hears_of_the_close_again` always passed.

**Cost.** Only if the ledger has restarted too, since its last block: a restarted node of a group with a watchtower, or one whose watchtower was just added or removed, waits for the next block before it holds.
