# A group's node called undone parts lost

**Found by** a model tester, on real processes.

**How it showed.** The head settled on an old kit, and two nodes renamed the store's undone parts to `*.unsaved`. The third came back later, missed those objects, and raised an alarm that never ended.

**Cause.** A part counted as lost until all its rounds were at hand again. Nobody sends rounds that a settlement has undone.

**Fix.** Only rounds up to the final snapshot can be lacking, as was [already so for holes](undone-rounds-were-a-hole.md). A part that spans that snapshot is still lost until its saved rounds are back.

**Test.** `a_part_that_the_store_lacks_is_lost_only_while_saved_rounds_of_it_are`.
