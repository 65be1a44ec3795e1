# An undated order failed after a settlement, and was paid in the next head

**Found by** a model tester, reading the code. An order with no date was first made after the settlement, and got a final `failed`. Resent with its true date, it was paid by a next wallet that lacked that journal.

**Cause.** The next head goes by the date alone. The old head took no date for an early one.

**Fix.** The wallet notes when an order arrived, and it was made no later than that. It fails an undated order only if that was before the settlement. Any other is [refused until it has a date](orders-that-cannot-end.md#a-new-order-with-no-date). Refusing only orders that come once the settlement is known would not do: the wallet takes orders for ten more blocks, until it is final.

A command still fails an undated id, because its journal frees that id on purpose.

**Cost.** A caller that sends no dates gets no final status from a head that has settled. 9 bytes for each order in the journal.

**Test.** `an_order_that_failed_with_no_date_is_not_paid_with_its_true_one`.

**Under load.** Two load scripts that were written for 0.8.0 resend every order after the settlement, and demand a final status. In one run of each, 1,027 of 3,001 and 512 of 1,913 ids got `not_ready`.
So a caller that follows 0.8.0's docs does have to change. No final answer is safe: the old wallet cannot tell an order that a standby refused before the settlement from one that was made after it, and the next head must pay the second.
The scripts then got the upgrade step, which is to resend such an order with its true date. Every id from before the settlement ended, on ten seeds of each. None that had been `pending` by then, in an unharmed journal, needed its date.
