# A stolen key faked a deposit under the account's id

**Found by:** A model tester, on real processes.

**How it showed:** A thief deposited into another head, with the tag of the firm's next id. `deposit --id` followed that deposit, and said that 5,000 was spendable. The key could also use ids up after it was revoked.

**Cause:** The command compared a tagged deposit's entries, and not its head. The ledger counted a deposit as the account's if the account's key was any of its witnesses.

**Fix:** The command refuses a deposit of another head. The ledger refuses a deposit that a revoked key of its refund's owner has witnessed.

**Other options and wrong guesses:** Leaving such deposits out of look-ups would need each one's height, as those from before the revocation must still count.

**Cost:** One look-up for each witness of a deposit.

**Tests:** `a_thiefs_deposit_into_another_head_does_not_stand_for_an_id`, `a_revoked_key_puts_no_deposit_under_the_accounts_ids`.
