# A member called a withdrawal final

**Found by:** A model developer, reading the code.

**How it showed:** `withdraw` with no id printed `final` at a lying member, while the ledger had made no block. So did `withdraw --follow`.

**Cause:** Only a withdrawal with an id went through the verifier.

**Fix:** All do, unless the member is marked as one's own. A limited token sees no rounds, so there the ledger must have paid every withdrawal up to that snapshot for good. `--follow` needs the ledger, or a certified header.

**Other options and wrong guesses:** A receipt cannot give the withdrawal's number, as a public header hides the count. The first fix only asked whether the ledger's entry paid the order. A model tester had a liar answer 403 to any token, and name an earlier withdrawal of the same amount. Such a liar can still have that one's number and entry shown, though `final` is true.

**Cost:** `--follow` needs its head named. A limited token needs `--ledger` or `--own-member`.

**Test:** `a_withdrawal_is_not_final_on_a_members_word`. Expected to fail: `an_earlier_like_withdrawal_does_not_pass_for_a_limited_tokens`, on the number alone.
