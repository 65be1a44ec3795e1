# A failed hand-over spent its heir's turn

Found by the simulator, at seed 135 of `group_hardships`.

**How it showed.** The leader's links kept breaking. Both followers had sound ones, and yet it kept the lead, and the head stalled for good.

**Cause.** Each node gets one turn in a stall, and that is logged before it begins. One heir's disk hung, so it stood late and lost, and the old leader forgot in its new term that it owed the turn.

**Fix.** An owed turn lasts until that node has led, or the leader has won three more terms. That alone did not mend the seed. The other heir had a slow disk, and handed the lead straight back
each time. So once turns have begun, a leader no longer hands over for slowness, unless its disk hangs.

**Cost.** A slow node may lead until the stall ends.

**Test.** `a_leader_whose_links_break_tries_again_an_heir_that_was_hung`.
