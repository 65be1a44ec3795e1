# An id that a settlement had freed had two dates

**Found by** a model tester, on real processes.

**How it showed.** A head ended with a payroll unpaid, and one more run there freed its ids. Paid in the next head, the rows read `failed` at the wallet. With a backup of the command's journal, a third head paid them again.

**Cause.** The journal noted each such id, and in any other head put the present time in place of its date. That date is all that keeps an earlier head's id from being paid. The service went by the true one.

**Fix.** Nothing is freed. An id that a settled head has failed stays with that head in the journal, and needs a new id, as at the service. A command no longer fails an id with no date either, which it did only in order to free it. It says that the head has not paid it.

**Not chosen.** The note could have counted only in the head that directly follows. The service would still have gone by the other date.

**Cost.** The unpaid rows of a file need new ids.

**Tests.** `a_row_that_has_failed_with_its_head_keeps_its_date_on_any_journal`, `an_id_that_an_ended_head_never_paid_is_not_paid_in_the_next`, and for a stay `a_firm_that_was_left_out_comes_back_under_a_new_key_and_pays_no_old_id`.
