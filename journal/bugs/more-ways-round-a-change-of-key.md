# More ways round a change of key

**Found by** a model tester, who read the first fixes and tried them on real processes. 0.6.0 has each of these too. The tests are in `tests/processes/wallet/formers.rs`, in this order.

| How it showed | Cause | Fix |
|---|---|---|
| After the sweep, the thief stopped every command at the new key. | A service's memo counted from a replaced address too. | It does not. |
| After 64 other sweeps to the new address, the old key's ids were paid again. | The wallet notes no more, and said nothing. | `sweep` refuses such a target, and strangers' own formers no longer take those places. |
| With a journal of 0.6.0, `not_former` did nothing. | That release kept strangers with the listed formers. | A service lists only what its file does. A command cannot tell the two apart, so it keeps them until `--not-former`. |
| A payment with no id was made again under the new key. | Only other heads were searched for an unfinished one. | Former addresses are too. |
| `deposit --id` ignored `--former`, and a journal with a dead draft never asked the ledger. | Only the present address's tag was looked for, and only with no record. | Both are asked. |

Ids that a stranger ended under 0.6.0 stay in that journal, as an unpaid ending does not say who wrote it. A new journal frees them.
