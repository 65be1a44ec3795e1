# A stray name in the object store replaced the true checkpoint

**Found by** a model reviewer, who showed it on real processes. A copy of checkpoint 799 under the number 900000 made a node delete and erase the true one, and then the parts that followed it. Under the number 2^64 - 1, it aborted the node at each start.

**Cause.** The node believed the highest number whose pieces matched their own list. Nothing tied that to the head, and the number was unbounded.

**Fix.** A stored checkpoint counts only if the node has the same on its disk, or a header names its number and digest. If that header is away, nothing is deleted. Names with numbers that no round can have are passed over. `claim` passes over a checkpoint whose state is of another round than its name says. A damaged part's name also no longer marks later objects of that name for erasing, once the node has stored or listed one.

**Cost.** A search among the headers at each start, and one more upload if the header that names the store's checkpoint has expired.

**Later.** Versions [now have a period of grace](versions-were-erased-with-no-grace.md).

**Test.** `a_copy_of_a_checkpoint_under_another_number_takes_no_true_ones_place`.
