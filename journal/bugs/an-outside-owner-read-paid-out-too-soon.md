# An outside owner read "paid out" too soon

**Found by** a model tester, on real processes, with a crowded ledger. An outside owner's statement booked its balance as `paid_out`, while its page still waited. It then had no reason to claim.

**Cause.** Our own `paid_out` line went by the settlement alone, which pays only members.

**Fix.** For any other owner the line is `claimable`. We did not ask the ledger whether the page is paid, because a past period's statement would then change from day to day.

**Test.** `an_outside_owners_balance_is_not_called_paid_by_the_settlement`, written with the fix.
