# A staged program died with the data disk

Found by a model tester, on real processes.

**How it showed.** Some time after a staged upgrade, the data disk gave I/O errors. The node or watchtower died of SIGBUS, could not restart, and a stale close paid its member 0 of 1,000.

**Cause.** The process ran the file in the data folder. Linux reads code from that file whenever a page is needed that is not in its cache.

**Fix.** A staged program is read once, its mark is checked on those bytes, and they run from a sealed `memfd`. Release 0.8.0 still runs the file, so a program that finds itself started from a
data folder does the same to itself. That also ends a second bug: a file that was damaged after its last check ran unchecked at the switch.

Locking the mapped pages was not taken. It needs a limit on locked memory that services seldom have, and unsafe code.

**Cost.** The program's size in memory for each process, as nodes on one machine no longer share its pages. Installing the release and restarting ends that.

**Test.** `staging::trust::a_staged_program_needs_its_file_no_more_once_it_runs`, and `a_program_that_is_damaged_after_its_check_is_not_gone_over_to`.
