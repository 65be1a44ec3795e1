# One account's withdrawals held up every account's endings

**Found by** a model tester. All of one account's money waited in withdrawals, and no id of another could fail or be cancelled.

**Cause.** Endings were one queue, whose first waited for a free entry in its own account. **Fix.** Each account has its own.

**Test.** `an_account_with_no_free_entry_holds_up_no_other_accounts_endings`.
