# A closed pipe made a payment twice

**Found by:** A model tester, on real processes.

**How it showed:** The caller of `pay`, `withdraw` or `deposit` went away. The command exited 0 and forgot the payment, so the rerun paid again.

**Cause:** A broken pipe counted as a written result, for the sake of `| head`.

**Fix:** A payment's result is one write, and any failure of it keeps the journal and exits 1.

**Other options and wrong guesses:** A reader that dies after the write has succeeded cannot be seen. Only an id covers that.

**Cost:** None.

**Tests:** `a_payment_whose_result_went_to_a_closed_pipe_is_not_made_again`.
