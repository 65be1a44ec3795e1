# A coin at a tag's address paid an id again

**Found by** a model tester, with real processes.

**How it showed.** A thief added one coin to a prepared file, from the account whose key is the payment's tag. `sign` showed "once for the id", and an invoice of 5,000 paid 15,000.

**Cause.** A deposit's last witness is no tag if it spends an input. The ledger applied that to every tag, though anyone can make a coin that names any key. We had missed it in [the last fix](a-changed-file-paid-an-id-again.md).

**Fix.** From `Rules::V7` on, a tag that the payer has signed always counts: a payment's mark, and a tag that a deposit's change names. Older journals replay as before.

**Cost.** None. A deposit with no change has only a witness for its tag, and whoever holds it before the ledger does can still swap that.

**Tests.** `a_coin_that_a_payments_tag_could_spend_does_not_free_it` and `a_coin_that_a_deposits_named_tag_could_spend_does_not_free_it`.
