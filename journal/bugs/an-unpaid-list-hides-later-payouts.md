# An unpaid list keeps later withdrawals from `final`

**Found by** a model tester, reading the code.

**How it showed.** They are paid for good, and shown only as paid.

**Cause.** The ledger and the wallet count final withdrawals only up to the first unpaid list.

**Fix.** None yet. Leavers and `claim --lists` now pay lists too, so it takes a list that nobody has. The ledger must give the final count beside the unpaid lists, and the wallet must allow gaps.

**Cost.** The money arrives, and its status lags.

**Tests.** `a_withdrawal_behind_an_unpaid_list_is_final_with_its_block` is expected to fail.

**Later.** It is fixed, and that test passes.
