# A former address got a new feed in the next head

**Found by** a model tester, on real processes. The thief of an owner key ran a wallet on the former address in the new head, closed its book towards the firm's, and then paid in and took back 1,000 five times. All of it was credited.

**Cause.** The thief's book said that the address was in use in this head, so its feed ran up to the firm's adoption.

**Fix.** A new journal notes which addresses were former before its head, and those have no feed. In the wallet's first journal of a head that is every listed one. A later journal takes only those that the old journal had as former, since an account can also be given up in this head.

**Still open.** A later journal that is made without the old head's journal does not know them.

**Cost.** None.

**Test.** `an_address_that_was_former_before_the_move_has_no_feed_after_it`.
