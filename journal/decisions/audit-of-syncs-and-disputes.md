# An audit of what waits for a sync, and what a dispute waits for

A model developer read the code for both questions. Nothing was traced on a running process, and one wait was found. The store's own log, the head's core and the guard's bidding were not read.

| Site | Does anything leave before its sync? |
|---|---|
| The ledger's blocks, grants, rollbacks and settings | No. The write lock is held until the sync, and after an error nothing is served. A start writes the unsynced tail again. |
| The ledger's queue | `Queued` does, by design. It promises nothing, and guards offer again at each tip. |
| The ledger's folder | No. Each start syncs it before it opens the journal. |
| The watchtower's replies | No. They show only the vault's synced memory, and each start writes that to a new file. |
| The watchtower's certificate, kit and status | They may show a verified certificate that is not yet on disk. No hold rests on them. |
| The node's log thread | No. It reports records as durable only after their append has returned, and none after an error. |
| `replace` and `write_new` | No. They sync the file, rename it, and sync the folder. |
| The lease's file, and the note of a rest | They are not synced, and a loss only costs time. |
| Setting a kit aside | The rename is not synced until the next kit is written. Both names are read. |

| Site | Can a `Contest` or `Settle` wait there? |
|---|---|
| Offers | No. A dispute has its own thread, slots and fresh connection, for each URL. |
| Name look-ups | Each name has its own thread. A name that has resolved once waits at most 2 s. One that never has must wait. |
| The node's driver | It hands disk jobs and appends to other threads. |
| A node's start | After 2 s the early guard runs, and reads the log and each kit on a thread each. |
| A running watchtower | No. It takes a certificate for its guard before it writes. |
| A watchtower's start | It did, for reads. That is [fixed](../bugs/watchtower-start-on-a-hung-file.md). |
| The ledger | It admits an offer under the lock that a block's sync holds. No window runs during that either. |

**Leads that were checked.** `exit` does read `exit-kit.unread.json`, which `an_exit_uses_a_kit_that_the_node_has_set_aside` now shows.
A stuck URL shortens the wait for a slow one only while its tip is under two block times old, so a command then sees a ledger that is that far behind. This was read, and not run.
