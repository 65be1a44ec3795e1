# A standby called an order a mistake that its partner had taken

**Found by** a model tester, on real processes.

**How it showed.** `named_payees` was turned on by a rolling restart. An order was `pending` at the stopped wallet, and got 400 at the standby. The first came back and handed it over, and it was paid.

**Cause.** A mistake says that the id is unused, and the wallet went by its own ids. Pending orders are not copied.

**Fix.** It asks the partner, then reads the book, and only then refuses. If the partner has the id or does not answer, the order gets `not_ready`. The same holds for an account that only this wallet lacks.

**Cost.** While a partner is away, a true mistake gets `not_ready` too, with its cause in the message.

**Not chosen.** A note of the refusal would not bind a partner that pays by itself. Cancelling the id would keep the caller from correcting its order.

**Left.** A sub-account that the partner has opened, and that is not yet copied, still gets 404.

**Test.** `no_order_is_called_a_mistake_while_the_partner_may_have_taken_it`.
