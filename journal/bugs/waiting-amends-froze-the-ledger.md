# One head's waiting `Amend`s froze the ledger

**Found by** a model tester, on real processes. Liars amended their own head 254 times, and queued 8,000 copies of the next `Amend` below the going fee. Each block then held the ledger's lock for 14 s or more.

## Cause

Each waiting transaction is planned again after each block. Planning an `Amend` copied all of the head's manifests, and compared each key with every earlier one.

## Fix

The answer depends only on two manifests' hashes, and the head's header pins both. So the head's record keeps the last verdict, in memory. A waiting `Sync` had the same fault on a smaller scale, and now copies its deposits' entries only when it is applied.

| Option | Why not |
|---|---|
| Keep the verdict with each transaction. | A restart, or a stream of offers that are refused, would still pay for each copy. |
| Plan again only what a block has touched. | Validity also depends on the height and the settings, and old journals must replay to the same queue. |

**Cost:** none. No result changes.

**Test:** `waiting_copies_of_an_announcement_are_compared_with_earlier_manifests_once`, which counts the comparisons.
