# A receipt showed a release as a payment

**Found by** a model tester, on real processes. A shop reserved 500.00 EUR for a debtor, who released it with the reference of an invoice. `receipt verify` printed just what it prints when that invoice is paid.

**Cause.** It listed the transfer's outputs, and left out the offer that the link ends. Before there were offers, an output to somebody who had not signed was always another's money.

**Fix.** It asks the function that feeds use how much of each output is a return, leaves that out of `outputs`, and shows the offer and who ended it. Only adding a field would have left every program that reads `outputs` fooled.

**Cost:** in such a receipt's report, an output's place in `outputs` is no longer its place in the transfer.

**Test:** `the_receipt_of_a_release_shows_no_payment`.
