# A false rejection made one `pay` pay ten times

**Found by:** A model tester, on real processes.

**How it showed:** A member saved each transfer and called it `input_spent`. The command signed a new one each time.

**Cause:** The member's answer counted as proof.

**Fix:** After `expired`, the new try spends the same inputs. After `input_spent`, a fresh payment needs a receipt for a rival. Any other rejection must be shown by certified rounds, and `saved` by a receipt. Otherwise the journal stays.

**Other options and wrong guesses:** A receipt for a rival is not enough once a payment has been renewed, as the rival may be its own first try. So the journal keeps every try.

**Cost:** A receipt for each payment. Proving `head_settled` reads the member's history.

**Tests:** `a_saved_payment_that_is_called_rejected_is_not_made_again`.
