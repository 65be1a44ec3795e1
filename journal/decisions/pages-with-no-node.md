# Pages with no node

The ledger keeps only the root of the outside owners' pages, and only a running node could produce one. With no node left,
their money was locked for good, though the data often lay on some disk.

| Option | Verdict |
|---|---|
| Put the pages in the exit kit | 40 bytes an owner, rewritten every few seconds. And a kit is stale exactly when it matters. |
| Give each owner its page as it changes | A proof is good for one snapshot only. |
| Start a node on the folder | It needs that member's keys, and writes to the only copy. |
| **Rebuild the state from the folder, read only** | Chosen. It is the node's own loading code, on a disk that refuses writes. |

An archive has what each round applied, but not its lanes, so the head's rules cannot run on it. A page's proof depends on the order of
the leaves, which follows from the order in which entries moved. So `Pages` moves the same entries through the same tables, and checks
each round's header. That also serves a data folder whose checkpoints are damaged, or newer than a stale close that won.

None of this was timed. It does the work of a restart, or of replaying the archive with no signature checks.
