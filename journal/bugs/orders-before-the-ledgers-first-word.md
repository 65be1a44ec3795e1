# Orders came before the ledger's first word

**Found by** a model tester. A wallet that was started after the final settlement, or after a stay that left its firm out, took one to three orders in its first milliseconds. They stayed `pending` for ever.

**Cause.** A journal that is known to be whole takes orders while it catches up. It took "no news of a payout" from a ledger that it had yet to ask.

**Fix.** It takes no new id until its first question to the ledger is answered or has failed. Known ids are answered as before.

**Cost.** One question's time at each start. A ledger that hangs holds new ids for 2 s, or for 10 s if no member is saving. After that, [the wallet lacks the ledger](orders-that-cannot-end.md).

**Test.** `a_wallet_that_starts_after_the_settlement_hears_the_ledger_before_it_takes_an_order`.
