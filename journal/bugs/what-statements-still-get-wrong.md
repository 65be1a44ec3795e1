# What statements still get wrong

All three are open, and each has a test in `assets/records.rs` that is expected to fail. No fix has been tried.

| Bug | Found by | Cause | What a fix needs |
|---|---|---|---|
| A withdrawal to an account whose key was replaced names that account, though the ledger pays its owner. | A model tester, on real processes | A round's transfers do not show which keys were replaced, and a statement reads only its own rounds. | The entry from a certificate's unpaid withdrawals, or a proof of the payee's record. |
| After a settlement, a node's balance lacks the offers that were given back, which the statement and the wallet count. | The developers | The balance is that of the final snapshot. | Statements count back from that balance, so they must change with it. |
| `--verify` passes a line with an edited time, reference or kind. | A model tester, on real processes | Only the two ends have proofs. | A proof for each line. |
