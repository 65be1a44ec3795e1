# Three of the ledger's reads walked its state

**Found by** model testers and the developers, reading every route. None needs a token, and each ran under the lock that blocks need. We did not show a stall on real processes.

| Read | Walked | Now |
|---|---|---|
| A head's view | All of its open deposits, and sorted them | The choice is kept until the tip or the least fee changes. |
| A deposit's tag, also at each offer | The queue | An index |
| The heads of a key | Every head | An index |

The indexes are rebuilt at a start, so no stored format changes. A view of a head with much dust still reads it all once a block. An index would have to follow deadlines, the fee and the manifest.

**Test.** `a_heads_open_deposits_are_read_once_a_block_however_many_ask`. The two indexes have only the existing tests of their answers.
