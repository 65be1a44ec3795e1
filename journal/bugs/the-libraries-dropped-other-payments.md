# The libraries dropped a report's `other_payments`

**Found by** a model tester, with the Python library on real processes. The wallet named a thief's payment under an id, and the caller could not see it.

**Cause.** The field was added to the wallet, and to none of the three libraries' reports.

**Fix.** All three have it now, at no cost.

**Tests.** `a_report_names_other_payments_under_its_id`, in each library. They were not run without the fix.
