# An adopted book that grew lost its place

**Found by** the wallets' simulator, seed 170284893.

**How it showed.** A thief cancelled an id in a book of its own, had the firm's book adopt that, and then paid the very order. A wallet read the payment behind a gap, and still said `saved` after the cancellation had turned up.

**Cause.** Only an adoption of all of a book counted as having had its endings. The thief's book had grown, so the adoption from before the payment was passed over.

**Fix.** An adoption counts for each ending that it took in, as it does for a wallet that reads in order.

**Cost.** None.

**Test.** `an_adopted_ending_that_turns_up_comes_before_a_copy_although_its_book_has_grown`, with a mutant.
