# `claim --lists` succeeded with lists unpaid

**Found by:** A model tester, on real processes.

**How it showed:** The reports were fetched without `all_assets=true`. The firm's lists in another asset stayed unpaid, and the command exited 0.

**Cause:** It took unpaid lists to be other firms'.

**Fix:** It pays what it can, prints that, and fails while any list is unpaid.

**Other options and wrong guesses:** Failing only for lists that the file has in part misses this very case, where it has nothing of them. The ledger does not know whose a list is.

**Cost:** Another firm's unpaid list also gives exit status 1.

**Test:** `lists_that_no_node_has_paid_are_claimed_from_their_reports_or_a_data_folder`.
