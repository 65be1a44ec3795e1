# A node that was left out called old news current

**Found by** a model that checked the promises from the docs alone, in its first run with a stay. No release had the bug, and no money was lost.

**What happened.** Such a node takes its life for settled, and a settled head's barrier needs no peer. It refused other owners' balances, but:

- Their feeds said `caught_up`, so a client that kept to this node missed all later income.
- `/v1/barrier` and `/v1/snapshots/latest` gave the last snapshot of its life, though the stayers had saved hundreds more.
- The refusal came as a read arrived. One that waited while the node started, before it knew of the stay, was answered from the old life.

**The fix.** The bare barrier asks about everybody, so it fails there. A feed passes a barrier that names its owner, which keeps the firm's own feed and wallet working. The rule is applied to the reads that wait, so it does not matter when they came.

| Other ways | Trouble |
|---|---|
| Fail every barrier | The firm's own feed would never catch up, and its wallet would never show its last income as complete. |
| Let the server take its own `saved` for the end of its own feed | With an old disk, the node may still be fetching the rest of its life. |

**Tests.** `it_calls_nothing_up_to_date_but_its_own_feed` failed on real processes. In the simulator, `a_firm_that_is_left_out_fails_a_read_that_was_waiting` fails with the mutant `read-when-left-out`.
