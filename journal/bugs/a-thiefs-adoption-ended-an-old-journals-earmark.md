# A thief's adoption ended an old journal's earmark

**Found by** the wallets' simulator, seed 71001660. An id was paid twice.

**How it showed.** A wallet of 0.6.0 had earmarked an entry for an id, and signed its payment. That history was pruned. After the upgrade, a thief with the book's key was first to adopt the account's memos.
The wallet paid the id from another entry, and the old payment was saved too.

**Cause.** The wallet took any adoption by the account's key as proof that all earmarked entries were spent. It swept by itself only if it lacked history, and here its old journal made up for the gap.
The promises assume no thief so early, but the wallet has all that it needs to be safe.

**Fix.** An earmark at one of its own accounts ends only after this journal's own sweep. The wallet then adopts the memos again, and reading that link shows whether the old payment came first.
A sweep alone would miss a payment between the first reading and the sweep, which is when this seed had it.

**Cost.** A second old journal with such an earmark makes one more merge and one more link, and needs that account's key before it pays.

**Test.** `a_thiefs_adoption_does_not_end_an_earmark_that_only_an_old_journal_shows`, with a mutant. It sends the old payment at 60 different moments.
