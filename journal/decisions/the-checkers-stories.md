# Stories in the checker

The checker's random runs passed on 0.8.0, which had several ways to lose money. Each of those needs a few steps in one order, such as a rollback just after a leaver's approval.

| Option | Verdict |
|---|---|
| More kinds of fault in the random runs | A short run would meet the right order only by luck, so a release could pass with the bug. |
| **One scripted story for each, on the same harness** | Chosen. They mostly wait for blocks, so four run at once. |

Where a member has a duty, a story makes blocks by hand and waits for it. Where a member must do nothing, the story waits a fixed time, so a slow machine can only miss a bug.

Seven of the eight stories fail on 0.8.0, each on its promise. The one about a new address passes there, as it only restores a check that had been lost.
The story of restored founders first passed on 0.8.0 too: it mined its blocks in bursts, which did not run a stall's limit down. It now makes the ledger fast.
