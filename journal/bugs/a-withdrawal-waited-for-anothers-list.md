# A limited token's withdrawal waited for another's list

**Found by** a model tester, on real processes.

**How it showed.** With a limited token, `withdraw` never called a paid withdrawal final while anyone's list was unpaid.

**Cause.** A fix of ours went by the ledger's count that stops at such a list.

**Fix.** It goes by the count of all but lists.

**Options and wrong guesses.** A first test edited that count in a relay before the ledger, and passed without the fix. It now leaves a real list unpaid.

**Cost.** None.

**Test.** `a_limited_tokens_withdrawal_is_final_while_a_list_is_unpaid`, which fails with the fix taken out.
