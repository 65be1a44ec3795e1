# An unset clock made a rebuilt member adopt a bare mount point

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** A member was first started on an empty disk with its clock a day behind, while its store was not mounted. History then went to the bare mount point, with no trouble in the status.
Another tester showed the reverse: with a clock 30 s fast, a new head's member refused its own new store.

**Cause.** "This folder is as old as the head" compared the head's first stamp with the clock at that first start.

**Fix.** No clock is asked. A new folder is as old as the head if its log gets the word that the member's key has signed nothing above snapshot 0,
and has no later certificate at that point. A folder that the operator has given a marker now also stops being new: it used to take any other store that was not empty.

| Option | Verdict |
|---|---|
| Round 1 was logged before any certificate above 0 | A group's new node gets the rounds first, so it would pass. |
| The ledger's height at the first start | A URL that lags is as wrong as a clock. |

**Cost.** A group's node that is away until snapshot 1, and has a store of its own, needs the marker.

**Tests.** `a_new_disk_that_gets_all_of_the_head_from_a_peer_adopts_only_a_marked_store`, and `a_new_disk_whose_first_start_had_an_unset_clock_adopts_no_bare_mount_point`.
The second used to edit the time in the marker's name, which has none now. It now runs the first start with its clock in 1970.
