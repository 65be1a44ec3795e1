# A liar used up the one contest of a node that had lost its disk

**Found by** a model tester, on real processes.

**How it showed.** The cheat showed the wiped node a slightly newer certificate, which it contested with at mid-window. An honest peer then gave it the saved one, with 23 blocks left, and it sent nothing.

**Cause.** What peers first show after a close got one contest in all, in the belief that it was never saved. That is false for a node that has lost data.

**Fix.** Such certificates have three turns: from mid-window, from 14 blocks before the end, and from 3 blocks before the end. A turn that is not used stays open, so with no liar a late certificate goes out at once.

The second turn was at first at the last quarter. Another model tester had a liar use that up too, which left the saved certificate to the last turn, and one rollback erased it.
Fourteen blocks is the latest that outlasts any one rollback (`what_is_shown_with_fourteen_blocks_left_outlasts_a_rollback_at_the_windows_end`).

Contesting whenever the payout would rise lets a liar drain the fuel by single units. Giving the extra turns only to a node that knows of its loss would miss one on an old backup.
**Cost:** liars can make a member pay three fees of its reserve of twelve, where it was one. A contest in the last turn has little room for rollbacks.

That left a certificate which came with 13 to 4 blocks left to the last turn, where a rollback of two blocks erased it. A model developer added one rule: in those blocks, one that gains the member more than the fee goes out at once.
A liar then pays the member more than it burns. Fuel for the last turn, the `Settle` and pages is kept (`a_late_certificate_that_gains_more_than_its_fee_waits_for_no_turn`).
No rule can outlast a rollback that is as deep as the blocks that were left, as its replacement ends the window. A watchtower does not know its member, and keeps the three turns.

**Test.** `a_liars_certificate_does_not_use_up_the_turn_of_a_later_and_honest_one`. The test that allowed one contest now allows exactly these three.
