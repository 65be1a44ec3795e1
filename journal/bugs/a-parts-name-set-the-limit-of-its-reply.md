# A part's name set the limit of its own reply

**Found by** a model tester, on real processes. A store listed a part whose name said 4 GiB, and never ended its reply. The node kept all of it.

**Cause.** A reply was bounded only by the size in the name, which the store had chosen.

**Fix.** A name is no part's if it says more than the 160 MiB that a reader unpacks, with room for the packing and the table.

**Cost.** None. No writer makes such a part.

**Test.** `no_name_makes_a_reader_expect_more_than_a_part_can_have`.
