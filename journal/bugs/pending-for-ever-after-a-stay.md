# Transfers that stayed `pending` for ever after a stay

**Found by** a model tester of the core, on real processes, before any release had the stay. No money was lost. In each case a member had said `pending`, and nothing was left that could end the transfer.

| Case | Cause | Fix |
|---|---|---|
| Its parent was at the lost firm, and pays that firm. | The member only watched the parent, and waited for history to have its end. But `payee_left` needs no round, so history never has it. | The member judges a watched parent by the stay's bars too, and so rejects the child. |
| A node on a backup from before the stay took a transfer of money that was paid out. | It judged the transfer by the ended life's state, after its one look for inputs that were paid out. | A state of an ended life admits nothing. The transfer waits, as during a load, or is refused. |
| It spends a deposit that an unsaved round had credited, and that the stay refunds. | The member looks only for inputs that the settled state has, or that a known transfer makes. | **Open.** |

**A fix that we did not take.** Every missing input with no known maker could count as paid out, unless history has its spender. But a stay also undoes certified rounds, whose transfers nobody watches and their own members offer again. A child of one would be rejected, and could then be saved elsewhere. The member must instead log which deposits its pending transfers rest on, as it does makers.

**Tests.** `crates/sim/src/stays/tests/pending.rs` has stories of the first two, which fail with the mutants `watch-barred-makers` and `admit-by-an-ended-life`. The third has no test: in four tries at a story, the lost firm fell silent either before the round that credits the deposit, or after that was signed. The tester hit it on real processes, with a slow disk.
