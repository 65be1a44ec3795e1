# Transfers that stayed `pending` for ever after a stay

**Found by** a model tester of the core, on real processes, before any release had the stay. No money was lost. In each case a member had said `pending`, and nothing was left that could end the transfer.

| Case | Cause | Fix |
|---|---|---|
| Its parent was at the lost firm, and pays that firm. | The member only watched the parent, and waited for history to have its end. But `payee_left` needs no round, so history never has it. | The member judges a watched parent by the stay's bars too, and so rejects the child. |
| A node on a backup from before the stay took a transfer of money that was paid out. | It judged the transfer by the ended life's state, after its one look for inputs that were paid out. | A state of an ended life admits nothing. The transfer waits, as during a load, or is refused. |
| It spends a deposit that an unsaved round had credited, and that the stay refunds. | The member looks only for inputs that the settled state has, or that a known transfer makes. | The start that drops the undone rounds first logs the entries of their deposits that pending transfers spend. Those are rejected with `owner_left`. |

**A fix that we did not take.** Every missing input with no known maker could count as paid out, unless history has its spender. But a stay also undoes certified rounds, whose transfers nobody watches and their own members offer again. A child of one would be rejected, and could then be saved elsewhere.

We also thought that a member would have to log which deposits each pending transfer rests on. It does not: the round with the credit is in the log already. Only rounds that build on the settled snapshot count, as that may have credited the deposits of any other. The cost is one read of the undone rounds at a stay's restart.
By reading, one case is left: the round with the credit is replaced by one without it, and the stay comes before the next credit. That takes a member whose view of the ledger has gone back.

**Tests.** `crates/sim/src/stays/tests/pending.rs` has stories of all three, which fail with the mutants `watch-barred-makers`, `admit-by-an-ended-life` and `forget-refunded-deposits`. Four tries to time the third by blocks silenced the lost firm too early or too late, so the simulator now silences it at the credit itself.
