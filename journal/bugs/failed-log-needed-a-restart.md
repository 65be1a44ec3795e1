# A member stays halted after its disk works again

**Found by** a model tester, reading the docs, which admitted it.

**Cause.** After a failed write or sync nobody knows what the log holds. Only a start finds that out, and only an operator makes one.

**Tried, and undone.** The node tested its disk and its configuration, and then ran its program again in the same process, handing on the decisions that its log lacked.
A model tester then showed five new bugs on real processes. A halted node still guards, so each is worse than the restart that it saved.

| What the restart did | Why |
|---|---|
| It ousted a replacement on another machine. | The later start wins. This one alone was mended. |
| It forgot the best certificate, and did not contest. Or it set a sound log aside, with a `pending` transfer. | The test passed on a bare mount point, and on a disk that took writes and failed reads. |
| The node died at the next broken connection. | A failed `exec` leaves SIGPIPE fatal. |
| The node exited. | Its configuration had an edit that was waiting for a planned restart. |
| A group forgot its postponement, and closed. | All three logs had failed, and a group handed on nothing. |

No test of the disk can promise that the start which follows it will find what the running process knows.

| Other option | Verdict |
|---|---|
| Write the waiting records again, to a new segment | With a failed log the member reloads its state without them, so they may no longer follow on. |
| Exit, and leave it to a supervisor | With none, nobody would contest. |
| Open the store again inside the process | It would keep what the process knows. Every thread that has the old store must first be ended, also those that wait for the disk. Not built. |

**Test.** `a_member_whose_log_has_failed_signs_again_once_the_disk_works`, in the simulator, expected to fail.
