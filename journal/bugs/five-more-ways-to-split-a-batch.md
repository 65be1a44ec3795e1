# Five more ways to split a whole batch

**Found by** model testers, on real processes. The first two were only leads, which we reproduced in the simulator.

| How it showed | Cause | Fix |
|---|---|---|
| With mixed dates, the first orders were paid, and the partner spent the rest's money before their time. | Each order waited for its own date. | All wait for the latest. |
| A batch that was handed over, or that any token without `accounts` sent as a `rest`, took the money of an earlier or half-paid one. | Money went to whichever batch was asked about first. | One order of claims: begun batches, the others by age, and then single orders. So `rest` gains its sender nothing. |
| A waiting withdrawal and a batch counted on the same money. | Neither left the other's alone. | The same order. |
| A wallet died while it failed a batch, and the partner paid the rest of the resend. | The book did not show that an id had failed with its batch. | Such a link has the batch's name, a hash of its ids, as its `valid_until`. |
| A batch with an account that awaited its key held up the other accounts' orders. | Its money could not be proven, so it stayed first in their queues. | It steps aside as a whole. |

**Options and wrong guesses.** We first checked a `rest` at intake like any batch. That put a half-paid batch behind the partner's single orders, and the order of claims made it needless. Only the partner could be allowed `rest`, but no wallet knows which of its tokens is the partner's.
For the fourth, a new reason in the note would be a gap to a wallet of 0.8.0. Failing any batch that has a failed id was tried earlier, and burnt covered batches. Counting the failed ids' amounts does not survive a deposit.

**Cost.** A batch waits up to 60 s if one of its dates is that far ahead. The journal has one more row for each id that fails in a batch. Which batches are begun [was not stored at first](a-begun-batch-lost-its-rank.md).

**Tests.** The simulator's `wholes.rs`, with a mutant for each rule.
