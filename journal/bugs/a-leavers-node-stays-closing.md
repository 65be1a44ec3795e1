# The node of a firm that has left stays `closing`

**Open. Found by** a model tester, on real processes.

**How it showed.** Sixty blocks after the settlement was final, the leaver's status was still `closing`. A firm that had stayed said `settled`.

**Cause.** A node counts as settled once its own state is the final snapshot. That comes after the leaver's last, and it cannot fetch it.

**Fix.** None was tried. The other half of that report is [mended](a-leaver-cannot-read-its-history.md).

**Test.** `the_node_of_a_firm_that_has_left_stops_closing_once_the_head_has_settled`, expected to fail.
