# A joiner said `saved` while the others could still undo it

**Found by** a sweep of new seeds: one of 2,000 in which members change.

**The loss.** Until an amendment is final on the ledger, the earlier members can close on a snapshot that they have signed without the joiner. So a joiner is *exposed*, and must vouch for nothing.
In that seed it had lost its disk, answered `saved`, and was then robbed by such a close.

**Cause.** The rule was checked once, when a transfer arrived. A node with an empty disk does not yet know that it is exposed, so it kept the transfer until it had caught up, and then took it.
Looking for other ways in which `saved` leaves a node, we found two that need no fault at all.

| Way | Rule now |
|---|---|
| A transfer that came before the node knew | It is checked again when it is judged (mutant `judge-while-exposed`). |
| A copy of a transfer that another member took. History is asked before any refusal, and said `saved`. | An exposed member refuses with `amending`, and asks no history (mutant `tell-history-while-exposed`). |
| The WebSocket's stream of snapshots, which the guard on reads did not cover | It waits until the member is safe. |

**Why it was so rare.** The simulator noticed only if a betrayal followed. It now fails as soon as a joiner says `saved` too early, sends the joiner copies, and pays at one that has just lost its disk.
Its first seed catches the second way.
