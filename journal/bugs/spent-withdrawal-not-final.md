# A withdrawal stopped being final when it was spent

**Found by** two model testers, on real processes.

**How it showed.** In a stalled head, `final` went back to false once the payee had spent the money, and `withdraw` waited in vain.

**Cause.** The payment was dated by its unspent entry.

**Fix.** The ledger notes how many withdrawals each raised header has, and `GET /v1/heads/ID` gives the count as of the last final block. Three questions became one. **Cost:** the ledger must be upgraded first.

**Test.** `a_withdrawal_is_final_with_its_block_whether_or_not_it_is_spent`.
