# Feeds went past the snapshot that the head had settled on

**Found by** a model tester, on real processes, after an exit on an old kit: a statement had payments that nobody got.

**Cause.** The announced snapshot never fell, and the API's history went by that.

**Fix.** The member takes back what lies above a final `Settle`, and the node lowers it.

**Test.** `what_was_announced_above_the_final_snapshot_is_taken_back_once`.
