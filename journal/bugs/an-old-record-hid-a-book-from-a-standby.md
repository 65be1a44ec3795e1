# An old record hid a book from a standby

**Found by** the wallets' simulator, in a besieged world.

**How it showed.** A standby with a new journal told a thief's link in a new book, in place of the id's ending in the book before.

**Cause.** A lying member showed an account's record from before it had a book. A wallet that pays finds that out when it binds the account. A standby binds nothing, so it never read the closed book.

**Fix.** A wallet that does not pay asks again for each record that shows no book, until it is as new as the last link that the wallet has read.

**Cost.** At its start, one more question for each account that is not bound yet. It tells no new ending meanwhile.

**Test.** `an_old_record_does_not_hide_a_closed_book_from_a_standby`, which failed without the rule. [A wider one](endings-that-a-wallet-could-have-written.md) has replaced it.
