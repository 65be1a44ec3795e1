# Equally slow nodes passed the lead back and forth

**Found by** the lead, a model, when `slow_followers_do_not_keep_deposing_a_quick_node` failed after an unrelated fix.

**How it showed.** Two nodes took 600 ms to sync, and the third had no ledger. The lead changed every 30 s, and a change could leave the group with none for a second or two.

**Cause.** The leader compared its disk with the quickest follower's, which was the node with no ledger. It then handed over to the other, which was no quicker. Also, its estimate of a follower's pace starts at nothing and rises slowly, so a follower whose sync had merely begun earlier seemed quick.

**Fix.** The leader compares with a follower that could take over, if there is one. A follower that is still at an entry counts as taking at least that long.

**What failed.** We first only kept the unrelated fix from shifting the simulator's timing, which mended nothing and [caused a bug](followers-showed-stale-approvals.md). Choosing the right follower was not enough at 900 ms. Using the running wait for the long threshold alone was not enough at 1.3 s. A model tester then showed that a hung follower was timed for its whole outage, which later delayed a hand-over by 7 s. So a hung one cannot take over, and the timing starts anew whenever the choice of followers changes.

**Cost.** While the only quick follower cannot lead, a leader whose disk hangs waits about eight of the slow one's syncs before it hands over, as in a pair.

**It came back with syncs that vary.** A change that shifted the simulator's timing left the group with no leader at the end of a test, with syncs of 1.8 s. A model tester then tried 21 times from 1 to 3 s, for 90 s each. On 0.9.0 the group took 9 to 20 terms in 20 of them, and on the changed code 7 to 19 in as many, so the bug was old.
The sum of a leader's shorter waits had a fixed limit of 0.7 s, which one sync of either disk could pass. It now grows with the follower's pace, as the other limits do, and all 21 end in term 3. Beside a follower that syncs in 1 ms, the limit is 8 ms higher.

**Test.** `one_of_two_equally_slow_nodes_keeps_the_lead`, `so_does_one_of_two_whose_slow_syncs_vary` and `a_followers_old_outage_delays_no_hand_over`, with mutants. With fewer elections, the older test no longer caught its own mutant, so it now allows under 5 terms in place of 10. On real processes, that tester saw one hand-over in 80 s in place of four.
