# One lost volume stopped all later ones

**Found by** a model tester, on real processes. The node made no more volumes until a restart, and said "No such file or directory".

**Cause.** A reader had borrowed a part that began in one volume and ended in the next. When the later volume was lost, only the parts that started in it were given back. This one stayed as a stored part with no file, and every plan for a volume failed on it.

**Fix.** Every borrowed part that overlaps the lost rounds is given back.

**Test.** `a_borrowed_part_that_reaches_into_a_lost_volume_is_given_back`.
