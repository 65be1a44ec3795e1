# A stolen key turned `failed` into `saved`

**Found by** a model tester. Long after the sweep, the thief spent two units with the memo of an id that had failed.

**Cause.** A former address's payments were believed for ever, and a payment replaced any other ending.

**Fix.** A former address's memo replaces an ending only if it came before both that ending and the sweep. That is left for a wallet that is told of a former address late.
Comparing the payment with the order does not work: an unpaid memo has no order, so wallets would disagree.

**Test.** `a_stolen_key_cannot_change_an_ending`.
