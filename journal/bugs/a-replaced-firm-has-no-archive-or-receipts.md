# A firm that left as another joined gave no archive or receipts

**Found by** a model tester, on real processes.

**How it showed.** At the leaver's node, `receipt get` said to ask again, for ever. So did `archive save`, which left out the last rounds: the books ended on 5,000 for a true 0.

**Cause.** After a join, a receipt ties its snapshot to a certificate of the new members. The leaver has their first certificate, but never ran that round, and the way down looked for every header in its log.
The archive's part came with the rule that `archive save` writes only what is proven saved, which asks for such a receipt.

**Fix.** The way down takes its first header from the certificate. If a leaver still lacks a header, it gives the receipt without that proof, which verifies with the manifest of its time. No test has produced that case. The fix costs nothing.

**A wrong guess.** We first thought that the leaver withheld headers from after the agreement. It serves those.

**Tests.** `a_firm_that_left_as_another_joined_archives_its_last_payment` and `a_firm_that_left_as_another_joined_gives_receipts`, both seen to fail.
