# Two checks excused too much

Found by a model reader, going through the checks that had been changed after a failure.

| Check | It excused | It now excuses | Shown by |
|---|---|---|---|
| The checker's `is_for_next_head` | An order whose reply came after the last look at the ledger, up to 21 s before the settling block | One that was sent after a look 30 ms before that block. Those leave an earlier order time to arrive. | A doctored record, which the old check passed |
| The simulator's refusal of a plain close | A leaderless node, after any fault at any node of its group, however long ago | A node that is cut off or paused from each of its mates during the order, or in the 2.5 s before it | The mutant `no-witness-without-a-leader` |
