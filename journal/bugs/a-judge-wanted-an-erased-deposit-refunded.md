# A judge wanted an erased deposit refunded

**Found by** a sweep of the stays' simulator: `sweep 9416 --count 1 --stays` said that an owner was due 1,000,003 and had 0.

**Wrong guess.** That seed has three stays and three lost disks, and the owner was no firm. So it was taken for an outside owner whose page of an earlier life could not be rebuilt. But every page had been paid.

**Cause.** The owner was the deposits' refund address. A rollback had erased a deposit and spent its inputs elsewhere, so the money had never left its payer. The ledger keeps such a deposit's record, as `Dropped`.
The judge took any record for a deposit that was made. The product was right, and nothing was lost.

**Fix.** The judge owes a dropped deposit no refund. In its place it checks more: the payer has exactly what no deposit has taken, no round credits an erased deposit, and a `Recover` of one pays nothing.

**Test.** `a_deposit_that_a_rollback_has_dropped_stays_with_its_payer_and_is_not_refunded_too`, with the mutant `refund-a-dropped-deposit`.
