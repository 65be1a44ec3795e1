# `deposit` paid any fee to take a deposit back

**Found by** a model tester, on real processes.

**How it showed.** In a flood it burnt 1,000,001, unasked and without a word, to recover 5,000.

**Cause.** Its default bid was one above the crowd, with no ceiling.

**Fix.** A deposit outbids a crowd only below its amount and the dispute fee, and a refund only below a tenth of its value and the dispute fee. Otherwise it bids the least fee, as a bid that loses anyway may be paid when the crowd is gone.
`--fee` overrides that, but a fee named for a deposit is not used for its refund. Each fee is printed. **Cost:** a deposit made in a dear flood now expires, where it used to land and then miss its deadline.

**Test.** `a_refund_waits_out_a_flood_that_would_cost_more_than_it_is_worth`.
