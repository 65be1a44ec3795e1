# Equally slow nodes pass the lead back and forth

This is open.

**Found by** the lead, a model, when `slow_followers_do_not_keep_deposing_a_quick_node` failed after an unrelated fix.

**How it showed.** Two nodes took 600 ms to sync, and the third had no ledger. The group reached term 11 in 80 s, and a change could leave it with none for a second or two. That test looks at one instant, which now fell in such a gap.

**Cause.** Not traced. One of the two showed no `slow_disk` at that moment, so the other probably took it for a better leader.

**What we did.** The unrelated fix had made a leader send its status after every order, which shifted the simulator's timing. It now does so only during an amendment, which is all that it needs. The old test passes unchanged, but that mends nothing here.

**Test.** `one_of_two_equally_slow_nodes_keeps_the_lead` is expected to fail.
