# A thief's copy from a closed book's account read `saved`

**Found by** the wallets' simulator, which had an excuse for it.

**How it showed.** An id was cancelled, the firm changed its book, and a thief paid the very order in the new one. A new journal that lacked the old book's first links said `saved`.

**Cause.** Only those links' adoptions showed that one wallet had both books. Without them, the two looked like books that were joined after the payment.

**Fix.** The payment can show it too. If it spends from the old book's account, the head has checked that this book was closed, and a wallet that pays from there has read it. The simulator's excuse no longer covers that.

**What is left.** A copy from another account still reads `saved`. [Reading the `Rekey` would not help](../decisions/endings-behind-a-gap.md#two-books-that-were-joined).

**Cost.** None.

**Test.** `a_cancellation_stands_against_a_copy_from_its_books_account_although_its_adoptions_are_gone`, with a mutant. Its twin for another account is expected to fail.
The new rule also covers two older stories, so half of their seeds now pay from another account, which only the older rule protects.
