# A member stayed halted after its disk worked again

**Found by** a model tester, reading the docs, which admitted it.

**Cause.** After a failed write or sync nobody knows what the log holds. Only a start finds that out, and only an operator made one.

**Fix.** The node tests its disk and its configuration, and then runs its program again in the same process. The decisions that the log lacks go along in the environment, and are logged first:
a postponement, an order to end, the countdown, a doubt, a header that it owes, and a certificate that is ahead.
A node that is closing, replaced or alarmed will never sign again, so it stays up and guards.
A model tester then showed that such a restart ousted a replacement on another machine, as the later start wins. It now counts as started 1 ms after the process before it. Only that tester's script shows this.

| Option | Verdict |
|---|---|
| Write the waiting records again, to a new segment | With a failed log the member reloads its state without them, so they may no longer follow on. |
| Exit, and leave it to a supervisor | With none, nobody would contest. |
| Open the store again inside the process | Every thread that has the old one must first be ended, also those that wait for the disk. |

**Cost.** Clients' connections drop, as at any restart. A disk that passes the test and still fails the log causes restarts, at waits that double up to about 10 minutes.

**Test.** `a_member_whose_log_has_failed_signs_again_once_the_disk_works`, in `tests/processes`. It replaces the simulator's, which was expected to fail, as the simulator has no such shell.
