# A saved transfer's resend waited for a round

**Fixed in 0.10.0.** It was a known issue, with a test on real processes that was expected to fail.

**Cause.** A transfer whose date has passed on the ledger asks for a round, as only a header can prove it expired. A saved one lacks its inputs, and asked too. In a stall it waited 2.5 s, and so did each resend in line behind it.

| Option | Verdict |
|---|---|
| Ask for no round if an input is missing | The child of a lost parent would be `refused`, where it is now `rejected` as expired. Resends behind another late transfer would still wait. |
| Ask history before each wait | Every resend would cost two look-ups, also in a head that saves. |
| Ask about those that have waited 50 ms, and take only `saved` | Kept. One such job runs at a time, so a hung disk piles none up. |

**Tests.** `a_saved_transfer_that_is_past_its_date_is_told_saved_in_a_stall`, with the mutant `resends-wait-for-rounds`, and `a_saved_one_that_is_past_its_date_needs_no_peer`.
