# Two sound nodes with no leader never closed a stalled head

**Found by** a model that read the simulator's history, and shown on real processes. Two nodes went down together and one came back. It could
not start without the third, so there was no leader, and only a leader started a close. With the peers gone too, the money stayed locked
until an operator acted. The simulator had met this, and its operator had been taught to retire the third node first.

**Fix.** The rule for starting is unchanged: those two must not sign. But they may leave. Whatever was saved, and any postponement that was
confirmed, is on two of the three nodes, and so on one of them. They close with the better of their certificates once both have counted the
stall limit, through the same function as any close.

| Condition | Why |
|---|---|
| The count begins with a transfer that wants a leader, at either node | An idle head harms nobody. |
| Only time with a link to another such node counts | One alone cannot tell that the two others are saving. |
| Each counts for itself | One that was away has missed the leaders that ended the other's count. |
| Neither may doubt its data, or know of a postponement | A wiped node and a lagging one can both lack the newest certificate. |
| The count is in each node's own trailer | It outlasts restarts. In the group's log, a new leader would take it for a stall of its own, and close a sound head. |

**What it cost.** A tester put one node's volume back to a snapshot, while the second lagged, the third was down and the peers stayed away. The two closed without
a saved payment, where before they would have waited for ever. Their disks are the same, bit for bit, as if that payment had never been made, and then they
must close. [That is now narrowed](a-mate-notices-a-restored-volume.md), and a test in `known_issues` shows the rest.

**Tests.** `group_closes.rs` in the simulator, with a mutant for the close, for the lone node and for a mate's objection. In random worlds the
operator now retires no node to get a close, and half of the restarts come before a pair has formed.
