# A node that had joined by an image dropped a `pending` transfer

**Found by** a model tester, on real processes. All three nodes of a group were restored, and a payment became `pending` while one was stopped. That one later led, fetched a checkpoint, and dropped it.

**Cause.** An image left out which chunks [came after the doubt](pending-dropped-from-a-sound-folder.md), so they passed for the backup's.

**Fix.** The image has that list as a record. Sending the doubt again, and then those chunks, would not do: a follower skips a doubt that it has already.

**Cost.** 32 bytes for each such chunk in an image.

**Test.** `an_image_says_what_has_become_pending_since_a_doubt`, which failed before.
