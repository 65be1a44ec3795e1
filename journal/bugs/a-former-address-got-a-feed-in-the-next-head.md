# A former address got a new feed in the next head

**Found by** a model tester, on real processes. The thief of an owner key ran a wallet on the former address in the new head, closed its book towards the firm's, and then paid in and took back 1,000 five times. All of it was credited.

**Cause.** The thief's book said that the address was in use in this head, so its feed ran up to the firm's adoption.

**Fix.** A new journal notes which addresses were former before its head, and those have no feed. In the wallet's first journal of a head that is every listed one. A later journal takes only those that the old journal had as former, since an account can also be given up in this head.

**A second fix.** A later journal that was made without the old head's did not know them, nor did one of 0.8.0, or one whose file listed the address again only after the move. Now a journal takes every former address from the old cache, and the book's first links name them, under [the rules](../decisions/what-a-move-may-believe.md). In a book that 0.8.0 began, its first adoptions show the same. It costs one link for each such address and head.

**Cost.** None.

**Test.** `an_address_that_was_former_before_the_move_has_no_feed_after_it`.
