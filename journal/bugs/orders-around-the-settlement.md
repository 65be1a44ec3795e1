# Orders from just after the settlement

**Found by:** A model tester, on real processes.

**How it showed:** A `pending` order became `not_found`, and then failed in the next head. An id whose undated cancellation was final was paid there.

**Cause:** The old head dropped the order from memory but not from the journal, and took a missing date for an early one.

**Fix:** The order stays listed, and the next journal leaves it out. An undated cancellation of an unknown id gets `not_ready`.

**Other options and wrong guesses:** An undated *order* still fails for good. Refusing it would leave each caller that sends no dates with no final answer in either head. Sent again unchanged it is never paid, but **it is paid if its caller adds the true date and the journal that failed it was not given**. That is open.

**Cost:** None.

**Tests:** `an_order_from_after_the_settlement_stays_listed_and_is_paid_in_the_next_head`. Expected to fail: `an_order_that_failed_with_no_date_is_not_paid_with_its_true_one`.

**Later.** It is fixed, and that test passes.
