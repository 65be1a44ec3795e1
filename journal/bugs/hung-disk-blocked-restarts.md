# With one node's disk hung, neither other could restart

**Found by** a model tester, on real processes: ten seconds after a follower's syncs hung, a second node was restarted, and stayed `starting`.

**Cause.** A starting node must hear from both others, unless it is half of a pair. The hung node's greeting waits for its disk. But its
reports did not, so it never counted as away, and no pair formed.

**Fix.** A node reports when its disk has synced nothing for 5 s. If both others have for as long, and two of the leader's own syncs, had an entry that it lacks, they form a pair.
It keeps its links, answers clients, and counts again once its disk moves. The rules for pairs and for starting are unchanged.

| Option | Result |
|---|---|
| The hung node drops its links | It could no longer pass on its clients' transfers, or get certificates to contest with. |
| Lag alone makes a node away | One that is catching up would be shut out, and could never show that it was level again. |
| The report alone | Three equally slow disks would take turns at being out. |

**Cost.** As in any pair, the third can no longer stand in if one of the two is lost for good, until that is retired.

**Tests.** `with_one_disk_hung_either_other_node_can_restart`, which fails without the rule, and `three_slow_disks_form_no_pair`.
