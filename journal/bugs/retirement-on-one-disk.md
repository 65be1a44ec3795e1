# A retirement was confirmed before any disk had it

**Found by** model testers, on real processes. The node that took the order lost power at once, or lost its disk while the third was down. The
retired node then had its seat again.

**Cause.** The order was answered as soon as it was in memory.

**Fix.** It is confirmed once two disks have it. A node greets again when its roster changes, after its sync, and the greeting now says whether
it was synced. If that has not come in 5 s the order still stands at this node, but the command fails, and says that one lost disk may undo it.

A success with a warning was the other choice. But the operator's next step is to start a new node, and a script would go on to it.
The order cannot go through the group's log, as it is needed most when there is no leader.

**Tests.** `retiring.rs` in the simulator. The first fails if the order is confirmed at once.
