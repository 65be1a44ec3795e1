# A take-back leaves a trace on the ledger

**Problem.** An approval must outlast a restart, and must not return with a backup once it is taken back. A node cannot tell the two apart from its disk. A later round shows a backup to be old, but with a peer away there is none. The simulator brought such an approval back.

| Option | Verdict |
|---|---|
| Drop every approval at a start | It breaks the first promise. |
| Tell the peers that are linked, or the watchtower | A head of two with no watchtower has nobody to tell. |
| Start a round anyway | It is a stall, so a take-back would close the head. |
| A new operation of the ledger | The ledger would have to be upgraded first, and views would have to show it. |
| Spend an entry of the reserve that the approval names | The member could sign nothing until the change is final. |
| The fuel key pays itself under 10 coins | Chosen. Every view lists that key's entries, so the guard derives the work as it does all other. |

The log has the small entries that were there while the approval stood. A process or leader that reads an approval proposes nothing until it has seen two more blocks, and drops the approval if a view has any other such entry.

We first made every trace one coin. A test on processes then took an approval back, gave it again and killed the node, all within a block, and the old trace voided the new approval. So the amount counts the approvals for one edition, up to 9, and each heeds no lower one.

A view lists only 64 entries, and a model tester hid a trace with a stranger's dust. So in a full view every entry counts, as the trace's change is new too. That let dust beside any fee void an approval, until [views said who had paid](../bugs/a-strangers-coins-void-an-approval.md).

**What it cannot do.**

- A node that reached neither the ledger nor all peers between the take-back and the restore has left nothing outside its disk. No rule can tell that from a restart.
- The trace needs working fuel, and a block within two of the start.
