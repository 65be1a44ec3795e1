# One deposit id, offered from two journals at once, deposited twice

**Found by** a model developer, reading the code.

**How it showed.** A gateway held up one run's offer. A second run, with another journal and another entry, found the id unused and deposited. Then the first offer arrived, and was credited too.

**Cause.** Looking the id up and offering were two calls, and only the command compared them.

**Fix.** Under the lock that admits an offer, the ledger refuses a deposit if its payer has another with that tag that may still be credited: made, queued or returning from a rollback. The refused run follows the other deposit.

| Weighed | Verdict |
|---|---|
| Making the two share an input | They may see different entries, and a prepared file can be hours old |
| Looking again after the offer | A queued deposit cannot be taken back for sure |
| A rule of blocks | Old journals would need another version of the rules. Only the operator's own fork gets past the queue |

Two with a common input still compete by fee, as only one can be made. Only deposits that the payer has signed count, so a stranger who guesses an id cannot block it.

**Cost.** One scan of the queue for each tagged deposit, and a new kind of refusal.

**Test.** `two_journals_that_both_find_an_id_unused_deposit_once`, and `a_tag_is_used_once_until_its_deposit_is_refunded_for_good`.
