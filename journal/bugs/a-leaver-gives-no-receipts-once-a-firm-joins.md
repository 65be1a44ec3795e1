# A firm that leaves as another joins gives no receipts

**Found by** a model tester, on real processes. It is still open.

**How it showed.** One amendment let a firm leave and another join. The leaver's node then answered `receipt get` for an earlier payment with "ask again", each time. The docs say that it serves receipts up to the agreement. If nobody joins, it does.

**Cause.** The old members do not speak for the new manifest, so `add_descent` links the receipt to a later certificate. That needs ancestors from after the agreement, which a leaver does not serve. No fix has been tried.

**Until it is fixed.** Get receipts before leaving, or from a member that stays.

**Test.** `a_firm_that_left_as_another_joined_gives_its_earlier_receipts` is expected to fail.
