# A run that lost an id's race said "deposit again"

**Found by** a model tester, once, on real processes.

**How it showed.** A run's offer was held up until it had expired, and another journal deposited under its id meanwhile. The first said that the money was still on the main ledger, and to deposit again.

**Cause.** It reported on its transfer, and not on its order. Only the refusal `TagUsed` made it look for another deposit with the id.

**Fix.** It looks after every refusal of its offer, and when its transfer has expired or been refunded. It follows a deposit that it finds, and fails if that is for another order.

**Cost.** One more look-up when a deposit fails.

**Test.** `a_run_whose_offer_expires_on_its_way_follows_the_deposit_that_has_its_id`.

A model tester then found that the loser of two runs for a whole balance said "nothing was deposited", as the ledger's `AlreadyQueued` is no refusal. It now looks after any failure to lock.
`two_journals_that_deposit_a_whole_balance_under_one_id_both_succeed` failed first.
