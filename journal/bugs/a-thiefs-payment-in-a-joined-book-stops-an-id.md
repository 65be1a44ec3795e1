# A thief's payment in a joined book stops an id

**Found by** the wallets' simulator, seed 62464700. **Fixed for a resend, and open for a request with no order.**

**How it showed.** The resend of an order that had expired read `stopped` at a new journal with all history.

**Cause.** The firm's accounts had two books. The id expired in one, a thief paid itself under that id in the other, and they were then joined.
The wallet cannot tell which book had the thief. It let a resend decide for the payment, but never against it.

**Fix.** If no payment under the id is the resent order, the earlier ending is true of that order whoever wrote it. So that ending is told and kept, with the payment in `other_payments`.
The journal then answers as the first book's own would. In particular, the payment's order gets a `conflict`, and is never called unpaid.

**What is left.** Until a resend, a look, a cancellation or the list still says `stopped`. [No other status is true in both pasts](../decisions/endings-behind-a-gap.md#two-books-that-were-joined).

**Cost.** If two wallets used one id for different orders, the order that is resent first decides at a new journal, and the other gets a `conflict`. Before, the paid one always did.

**Tests.** `a_resend_gets_its_own_ending_although_a_joined_book_pays_another_order` has a mutant, and `the_order_that_a_joined_book_has_paid_is_never_called_unpaid` guards the other side.
`a_look_gets_the_first_ending_although_a_joined_book_pays_its_id` is expected to fail.
