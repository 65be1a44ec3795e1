# A wallet showed 0 for money that it did not know

**Found by** a model tester, on real processes.

**How it showed.** After a restart in a stall, an account with 1,000,000 had `"available": "0"`, and its metric was 0.

**Cause.** The status fell back on the figure of an earlier status, and then on 0.

**Fix.** `available` and `free_entries` are null, and the metric has no sample.

**Cost.** The libraries of 0.10.0 cannot read such a status.

**Test.** `a_balance_that_the_wallet_cannot_learn_is_null_and_has_no_sample`.
