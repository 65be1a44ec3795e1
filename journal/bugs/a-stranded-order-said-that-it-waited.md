# An order from after the settlement said that it waited for its turn

**Found by** the promise checker, once, on real processes. A wallet took two undated orders in the seconds before it heard of the settlement. A minute later they were still `pending`.

**Cause.** By reading the record, they came after the settling block. Such an order stays listed on purpose, since the next head pays it on a resend. But its report gave the delay of the queue that it was in, and the checker did not know the rule.

**Fix.** The report sends its caller to the next head. The checker allows that only for an order that first read `pending` after the harness last saw the ledger unsettled.

**Test.** Doctored records show the allowed case, and that an earlier order is still flagged. No test has the wallet's wording.
