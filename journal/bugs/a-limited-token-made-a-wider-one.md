# A limited token could make itself a wider one

**Found by** model testers, on real processes. A token that could create no id asked for a customer's token, and paid with that, also after it had been removed.

**Cause.** The route asked only for a whole account, and a customer's token has default rates and no tie to its maker.

**Fix.** Only a token with no `accounts` and no lowered rate makes or removes one. No prefix lets a limited token create the wallet's own ids. Ending a customer's token with its maker was rejected, as replacing the gateway's token would then cut off every customer.

**Cost.** A gateway with a limited token needs another for this.

**Test.** `a_token_with_any_limit_makes_and_removes_no_customers_token`.
