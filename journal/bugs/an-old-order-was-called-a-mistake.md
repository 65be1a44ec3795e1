# An old order was called a mistake

**Found by** a model tester, who read the stories of [the deleted move](../decisions/deleting-the-move.md#a-second-reader) for any that still applied.

**The wrong answer.** A head pays an order and settles, and the firm begins a new book in the next. The caller has missed the reply, and sends the order again.
If its payee's address names the old head, as the manual advises, the new wallet answered 400. So it did for an asset or an account that it lacked. A 400 says that the id is unused, so the caller could pay again under a new one.

**Cause.** A moved wallet had the old ids, and looked one up before it called an order a mistake. A new book has only a date, and that look-up ignored the answer that history is gone.

**Fix.** Before any such 400, the wallet looks the id up. If it may have ended in history that is gone, the answer is 410 `pruned`.

**Test.** `an_old_order_that_names_what_the_next_head_lacks_is_not_called_a_mistake`, which failed before. Another test had expected the 400 for an undated order. Its order now has a date, and still gets it.
