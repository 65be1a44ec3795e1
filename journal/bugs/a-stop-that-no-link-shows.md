# An id that was called `stopped` was paid

**Found by** seed 611401546 of the wallets' simulator.

**How it showed.** A thief paid under an id in a book of its own, and had the firm's book adopt that. One wallet doubted that payment and told the caller `stopped`. Another paid the id.

**Cause.** The second wallet lacked the adopted book's history, and so asked for it again at its next start. A lying member answered with a true record of that book from before its first link. The wallet took the book for empty, and closed the gap.
It held an end only against the records that it had seen in that run. A record counts as saved only once the ledger has confirmed the manifest, so this needs a wallet that has not heard the ledger.

No thief is needed. The same lie hides a book of the firm's that has joined, and an id that was paid there is then paid again.

**Fix.** No end of another book is believed that lies before the link that adopts it, or before what the journal has read of either book.

**Wrong guess.** We had thought that the operator had disowned the adoption between the two readings, and that `stopped` needed a link of its own. That would have left the second payment.

**Cost.** While the ledger is not heard, a member that keeps showing the old record holds up that start.

**Test.** `a_liar_does_not_close_the_gap_in_an_adopted_book_by_an_old_record`, with the mutant `wallet-takes-an-end-from-before-an-adoption`, and the seed.
