# A transfer in a stored part below a gap was called gone

**Found by** the project's own test `a_new_disk_serves_the_stored_parts_below_a_gap_and_archives_those_above`, which failed in 10 of 30 runs side by side. A model developer traced it by reading.

**How it showed.** A look-up said `history_gone` of a saved transfer whose part was in the object store.

**Cause.** The part had been adopted, and had left the disk again. The index named its round, and the read began a download. The verdict went only by the newest round that the search could not see, which was the gap.

**Fix.** A search notes that it awaits a part that is kept. The answer is then `not_here_yet`, and the server waits for the download.

**Test.** That one, unchanged. It shows the bug only when the part has left before the first look-up.
