# New money starved an account's payments

**Found by** a model tester. With 2,000 payments a second coming in, a refund stayed pending until they stopped.

**Cause.** New money is merged with one of the wallet's own entries, and that came first. A sweep leaves one entry, and each merge gave one back.

**Fix.** Payments and endings come first. While a payment needs only change that is on its way, nothing is merged, as it could otherwise never gather enough entries at once.
A merge makes up to 16 entries while more money waits, so merging keeps up with any stream.

**Test.** `new_money_that_waits_to_be_merged_holds_up_no_payment`.
