# Equally slow nodes passed the lead back and forth

**Found by** the lead, a model, when `slow_followers_do_not_keep_deposing_a_quick_node` failed after an unrelated fix.

**How it showed.** Two nodes took 600 ms to sync, and the third had no ledger. The lead changed every 30 s, and a change could leave the group with none for a second or two.

**Cause.** The leader compared its disk with the quickest follower's, which was the node with no ledger. It then handed over to the other, which was no quicker. Also, its estimate of a follower's pace starts at nothing and rises slowly, so a follower whose sync had merely begun earlier seemed quick.

**Fix.** The leader compares with a follower that could take over, if there is one. A follower that is still at an entry counts as taking at least that long.

**What failed.** We first only kept the unrelated fix from shifting the simulator's timing, which mended nothing and [caused a bug](followers-showed-stale-approvals.md). Choosing the right follower was not enough at 900 ms. Using the running wait for the long threshold alone was not enough at 1.3 s. A model tester then showed that a hung follower was timed for its whole outage, which later delayed a hand-over by 7 s. So a hung one cannot take over, and the timing starts anew whenever the choice of followers changes.

**Cost.** While the only quick follower cannot lead, a leader whose disk hangs waits about eight of the slow one's syncs before it hands over, as in a pair.

**Test.** `one_of_two_equally_slow_nodes_keeps_the_lead` and `a_followers_old_outage_delays_no_hand_over`, with mutants. With fewer elections, the older test no longer caught its own mutant, so it now allows under 5 terms in place of 10. On real processes, that tester saw one hand-over in 80 s in place of four.
