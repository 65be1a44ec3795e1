# A slow member between sites named its peer

**What happened.** In an overload with a round trip of 400 ms, the slow member's status named its healthy peer as the cause. A model found it when a change to batches moved the dice of a simulator's script.

**Why.** A member blamed itself only while no peer owed the next step of the oldest round. At that distance a peer's hold is always on its way. Time that distance explains is then taken off, which left nobody to blame for seconds of delay. So one late pong decided who was named.

**The fix.** A member also counts against itself the time in which a sealed round waits behind the one that it runs. `a_distant_member_that_is_always_behind_names_itself` names the peer without that rule.

**Not chosen.** Naming nobody unless the blame is a good share of all delays would have hidden the wrong name, and not given the right one.
