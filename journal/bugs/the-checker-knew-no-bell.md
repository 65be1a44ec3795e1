# The checker knew no bell

**What happened.** One run of CI failed with `snapshot 4800 applies …, though nobody made it`. The same commit had passed before.

**The cause.** The checker learns wallets' transfers from their books and feeds. A ring of [the book's bell](../decisions/the-books-bell.md) is a link in another account, and has no money, so it is in neither.
In that test only a command competes with the wallet, and it seldom loses three times in a row. The product was right.

**A wrong guess.** Nothing else was flagged, so the transfer had no effect. The model that looked into it first took that for a book's last link, which a member had left out of a page that said `caught_up`. Reading the route showed no such path.
With `--wallets rivals`, both of two runs had five or more rings.

**The fix.** A ring has no free part: it follows from the book's keys and the ring before. So the checker works out the id of the next ring of each book that it follows, and takes only that. Any other unknown transfer still fails the check.

**Tests.** `test_only_the_next_ring_of_a_known_books_bell_needs_no_maker` failed before. The records of those two runs now pass, and CI has such a run.
