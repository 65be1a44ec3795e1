# A member called a withdrawal final

**Found by:** A model developer, reading the code.

**How it showed:** `withdraw` with no id printed `final` at a lying member, while the ledger had made no block. So did `withdraw --follow`.

**Cause:** Only a withdrawal with an id went through the verifier.

**Fix:** All do, [now also at one's own member](an-own-members-word-was-proof.md). A limited token sees no rounds, so there the ledger must have paid every withdrawal up to that snapshot for good. `--follow` needs the ledger, or a certified header.

**Other options and wrong guesses:** A receipt cannot give the withdrawal's number, as a public header hides the count. The first fix only asked whether the ledger's entry paid the order. A model tester had a liar answer 403 to any token, and name an earlier withdrawal of the same amount. Such a liar could still [have that one's number shown](a-like-withdrawals-number-was-shown.md).

**Cost:** `--follow` needs its head named. A limited token needs `--ledger`.

**Test:** `a_withdrawal_is_not_final_on_a_members_word`.
