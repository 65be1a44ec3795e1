# The pages hid a stale close

**Found by** a model tester, in a browser on real processes. While the ledger held snapshot 32, the page said "To be paid, by snapshot 40". After 32 had won, it said "Paid out 0, by snapshot 40", in grey.

**Cause.** The status did not have the ledger's snapshot, so the page labelled the ledger's amount with the node's own number.

**Fix.** The status has `exit_snapshot`, which comes from the same header as the amount, and `ledger.closed_on` and `ledger.is_close_stale`. The last goes by rank, so a number alone would not do. A stale close is an alarm, which the page, the overview and `headwater status` share. During a close on a better certificate than the node's own, the amount now goes by that one.

**Cost.** None. A group's nodes each work these out, so their messages are as before.

**Tests.** The first two of `tests/monitoring/closes.test.js`.
