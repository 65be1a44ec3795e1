# A refund's fee had no limit

**Found by** a model tester.

**How it showed.** `deposit --recover ID --fee 700000` burned that much for a deposit of 5,000. With a running watchtower's key, it took the reserve.

**Cause.** Only a new deposit checked its fee and its key.

**Fix.** A recovery makes both checks before its first offer.

**Cost.** A key that guards a head pays for no recovery by hand.

**Test.** `a_deposit_is_recovered_with_no_member_left`.
