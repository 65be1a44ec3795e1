# `withdraw` showed a like withdrawal's number

**Found by** a model tester, on real processes.

**How it showed.** With a limited token, a lying member had `withdraw` print the number and entry of an earlier withdrawal of the same amount to the same payee.

**Cause.** Only its round proves a number. The token sees no rounds, so the command took it from the feed. Where history was gone, a withdrawal with no known number went by a header of any signed chain.

**Fix.** Both cases now go by the ledger alone. Its header from before the payment, and one from after it, bound the numbers. Once all of those are paid for good, the command looks for its order among them. It prints a number only if just one fits, and fails if none does.

**Options and wrong guesses.** A receipt cannot prove the number, as the count is in a header's hidden part, beside other firms' totals. Printing the member's number with a warning would leave `withdraw --follow` to call another's withdrawal final.

A wallet's journal of an old release may have a withdrawal with no number, and that still goes by a header. With its round gone, nothing bounds its number. The ledger then looks the same whether it paid this withdrawal or a like one on another chain. The header is wrong only if every member has lost a saved snapshot, which the promises assume away, and the other choice is that such a withdrawal is never final.

**Cost.** With a limited token and `--no-wait` there is no number. With no id and its history gone, a rerun needs `--ledger`. A `withdraw` that has `--ledger` first asks it once, and waits up to 5 s for that.

**Test.** `an_earlier_like_withdrawal_does_not_pass_for_a_limited_tokens`, which failed before the fix.
