# Three slips in our own fixes

**Found by** a model tester of those fixes, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With a limited token, `withdraw` never called a paid withdrawal final while anyone's list was unpaid. | It went by the ledger's count that stops at such a list. | It goes by the count of all but lists. |
| `send --fee-key` lost to a crowd that `rekey` outbid. | It bid at most the default dispute fee. | It reads its head's fee from the ledger. |
| Python's and TypeScript's `deliver` waited up to 10 s at a frozen node. | Each miss doubled the wait, also when another node had judged the transfer. | Such a refusal keeps the wait short. |

**Tests.** None in the project. Only the tester's scripts show them.
