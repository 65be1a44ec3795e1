# Three checks excused `unknown` after `pending` too readily

**Found by** a model that read the project's history for checks that had been loosened.

A group's node may give up on a `pending` transfer after 30 s with no leader. The simulator and the checker allowed that 30 s after the
transfer was sent, whether or not there was a leader. The load driver sent such a transfer again, which would have hidden any member that dropped one.

| Check | Now |
|---|---|
| The simulator | Notes in each block which nodes have a link to a leader that takes calls. The node must have had none for 30 s, or be retired. |
| The checker | No status of that node in those 30 s may show a leader. A doctored record tests that. |
| The driver | Counts the copies on a connection. While the `pending` one is open it waits. If that one ends with no outcome within 30 s, it is not sent again, and breaks rule 5. After a lost connection it asks again as before. |

The stricter simulator found nothing in 3,000 seeds with groups.
