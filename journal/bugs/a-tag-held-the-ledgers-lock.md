# A look-up by tag held the ledger's lock

**Found by** a model tester, on real processes, while trying to get past the fix for [the supply](the-supply-kept-offers-out.md). After 900 deposits by one key, a read with no token held up blocks for 15 s.

**Cause.** It decoded a whole old block for each deposit, under the lock. Each offer of a tagged deposit did the same under the write lock.

**Fix.** Each block is read once, and old blocks are read with no lock, as they never change. An offer reads them first, and starts again if more blocks have left memory by the time that it has the lock.
Reading each block once would not have been enough: one deposit in each of many blocks costs as little.

**Cost:** each offer takes the read lock once more.

**Test:** `an_old_block_is_read_once_for_all_its_deposits_and_without_the_ledger`.
