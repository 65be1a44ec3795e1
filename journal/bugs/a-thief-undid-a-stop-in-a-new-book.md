# A thief undid a stop in a new book

**Found by** the wallets' simulator, once it excused a thief's copy only where a gap hides the first ending.

**How it showed.** An id was `stopped`. After a change of book, a thief paid its very order before the new book had adopted the old one. Two wallets with all history then said `stopped` and `saved`.

**Cause.** A stop never displaced a payment, since a wallet may stop an id before it has adopted the memos that paid it.

**Fix.** An older stop displaces a payment that was linked before its book's adoptions were complete. No wallet pays then.

**Options and wrong guesses.** Without "older", two links of one book displaced each other in turn, and a look differed from a resend.

**Cost.** None.

**Test.** `a_stopped_id_stays_so_when_a_thief_pays_it_in_a_new_book_that_has_adopted_nothing_yet`.
