# A false height or listing stopped a wallet

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| A model tester | After one false status, a payment stayed pending at an honest member. | It was valid only from a height far ahead, so it could neither be saved nor expire. | A transfer that is refused as invalid for 5 s is swept away, and signed again once that sweep is saved. |
| The same | The wallet aborted at every start. | A listing's amounts overflowed. | That is a lie, and the member is left. |
| Reading the code for more of the kind | An empty account never saw later money. | Its listing's snapshot was believed, and no sweep tests an empty one. | It counts only as far as the feed has got. |

Taking the height from a certificate would mend only the first lie of its kind, and cost a request for each status.

**Tests.** `a_payment_that_was_signed_for_a_false_height_is_swept_away_and_signed_again`, `a_false_date_on_an_empty_listing_hides_no_later_money` and
`a_listing_of_more_money_than_there_is_only_costs_its_member_the_wallet`. The simulator's liar now tells false heights too.
