# A node that had not read its log spoke for its member

**Found by** a model tester, on real processes, who tried [the wait for read errors](lasting-read-errors-at-a-start.md).

| What happened | Cause |
|---|---|
| A folder gave errors on its listing, `ESTALE` or `EACCES`. A peer on an older backup read a balance of 0, and closed without a saved payment. | The wait covered only errors that look like damage. After any other, the node started halted on an empty stand-in, and its greeting vouched for the backup. |
| After such a start of one second, two honest members signed different snapshots, and the head never saved again. 0.6.0 has this too. | The stand-in has no open round. Its peer had lost a seal of that round in a kill, took the greeting for all there was, and sealed anew. |
| A whole group gave up its sound logs after 10 s, and saved a second chain. | Each node took it that its mates had its data. Shared storage fails for all three. |

**Fix.** Every node waits for as long as any error keeps it from its log. If the log can be read, and the folder still does not open after 10 s, it starts halted with the log's best certificate.
That node sends its certificates, and never says that its greeting is complete. So a peer that recovers waits for it, as for one that is down.

| Other option | Verdict |
|---|---|
| Wait for every error, with no stand-in | A member with a broken folder could no longer close, or show its status. |
| Give the stand-in no links | It would not learn of a better certificate to contest with. |
| Let a group's node go on once a mate has read its log | It needs links to mates before the store is open, and one mate may trail. Not built. |

**Cost.** A group's node with a bad block in its newest segment stays down until the operator moves the file, and the group has no slack meanwhile. A halted start takes 10 s, in which the early guard runs.
A peer that restarts beside a stand-in answers no read until that is mended.

**Tests.** `a_start_waits_for_its_log_whatever_the_error`, `a_peer_goes_on_waiting_for_a_node_whose_folder_does_not_open` and `all_three_machines_wait_for_logs_that_give_errors`.
The third case of `a_node_that_could_not_read_its_folder_keeps_its_kit_and_contests_once_it_can` now sees the node wait, where it saw it start halted.
