# A firm that left as another joined gives no archive or receipts

This is open.

**Found by** a model tester, on real processes.

**How it showed.** At the leaver's node, `receipt get` says to ask again, for ever. So does `archive save`, which leaves out the last rounds: the books ended on 5,000 for a true 0.

**Cause.** After a join, `add_descent` ties an earlier snapshot to a certificate of the new members. A leaver serves no ancestors from after the agreement, so it never can. The archive's part came with the rule that `archive save` writes only what is proven saved, which asks for such a receipt.

**Fix.** None was tried. The leaver could keep and serve the headers from the agreement to the new members' first certificate. Dropping the descent is no fix, as a reader with the new manifest must refuse what only former keys signed.

**Tests.** `a_firm_that_left_as_another_joined_archives_its_last_payment` and `a_firm_that_left_as_another_joined_gives_receipts` are expected to fail.
