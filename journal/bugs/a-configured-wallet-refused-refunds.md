# A configured wallet refused refunds

**Found by** a model tester: a refund to a feed item's `from` got 400.

**Cause.** `configure`, `devnet` and the manual's sample set `named_payees`, although feeds show plain addresses, which is [why it is off](../decisions/the-wallets-defaults.md#named_payees-judged-again).

**Fix.** They leave it off. Naming the head in feeds would change the strings that programs match payers by.

**Cost.** A new wallet pays a plain address whose owner may not look in this head, as one set up by hand always did.

**Test.** The test that runs the manual's commands now refunds a payment.
