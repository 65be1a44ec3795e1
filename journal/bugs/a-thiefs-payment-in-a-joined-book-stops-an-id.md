# A thief's payment in a joined book stops an id

**Found by** the wallets' simulator, seed 62464700. **Fixed for a resend once the thief's adoption is disowned, and a limit otherwise.**

**How it showed.** The resend of an order that had expired read `stopped` at a new journal with all history.

**Cause.** The firm's accounts had two books. The id expired in one, a thief began the other and paid itself under that id, and they were then joined.
That looks like two wallets that both used the id. The operator had disowned the thief's adoption, and the wallet made no use of that.

**Fix.** If the link that began the payment's book is disowned, and no payment under the id is the resent order, the earlier ending is told and kept, with the payment in `other_payments`.
A look does not decide, because the firm's own wallet may have gone on in a book that a thief began.

**A first fix was worse than the bug.** It let any other order decide. A model tester joined two honest wallets on real processes, and one mistyped amount turned a paid id into `failed` for good.

**What is left.** With nothing disowned, or before a resend, the id reads `stopped`. [No other status is true in both pasts](../decisions/endings-behind-a-gap.md#two-books-that-were-joined).

**Cost.** After that resend, the payment's own order gets a `conflict`.

**Tests.** `a_resend_gets_its_own_ending_although_a_joined_book_pays_another_order` and `another_order_does_not_fail_an_id_that_one_of_two_honest_books_has_paid` each have a mutant.
`two_joined_books_have_the_same_links_whichever_of_them_had_the_thief` shows the limit.
