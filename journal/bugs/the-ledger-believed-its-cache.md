# The ledger believed a cache that did not fit its journal

**Found by** two model testers, on real processes.

| What happened | Cause | Now |
|---|---|---|
| With the table of blocks lost or old, the ledger started, listed no blocks, and let `deposit --id` deposit twice. | A start checked one row of the other table. A missing block read as "no such deposit". | A start checks both ends of both tables. A block that must be there and is not is damage. |
| With tables newer than the journal, as in a copy of a running folder, a transfer in no block read as final. | Only the snapshot was compared with the journal. | The newest block in either table must be final after the replay, or the start is refused. |

The snapshot already says how many blocks have left memory, so its layout is unchanged. A new layout would have rebuilt every old cache, and so would have thrown away the very evidence that a journal is too old.

A damaged cache may have the only copy of some blocks. The first fix kept it aside until the new one was whole. A model tester broke that twice: a disk that was two thirds full had no room for both, so the ledger never started again,
and with the snapshot lost, an older journal was still taken. Now the journal is first read through, and must reach past the newest block that the tables still show. Only then does the old cache go.

**Cost:** four reads at a start, and one more pass over the journal in a rebuild.

**Tests:** `a_table_of_blocks_that_is_older_than_the_snapshot_or_lost_is_made_again`, `tables_that_are_newer_than_the_journal_and_the_snapshot_are_refused`, `a_missing_block_is_damage`.
