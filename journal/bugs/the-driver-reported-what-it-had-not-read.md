# The driver reported breaches that it had only failed to read

**Found by** a model tester, who traced a stop on sixteen machines.

**How it showed.** A run that ended in a stall reported "rule 6: 16656 owners are neither paid nor on any page", and "rule 1: member 2 ends at 815" of a member that was only paused.
In another run the report put an `old_disk` at 36 s. It struck at 53 s, with a copy that was current, so that run tested no old disk.

**The cause.** The last reads dropped their errors, and the audit took no reply for an empty one. That held for pages, for members' best certificates and for snapshots. The report printed each fault's planned time.

**The fix.** The history lists what could not be read, and why. The audit judges none of that, and reports it as `not checked`, which fails the run. A snapshot is missing only if every member has said so.
Pages that belong to no snapshot are a breach only if the head stood still while they were read. Each fault has its `struck_s`. An `old_disk` fails the run if its copy takes over 5 s and longer than its age, or is not done by the end.

**The cost.** History files are of version 3. Older ones are still read.

**The tests** are in `tests/processes/bench/unread.rs`, and `a_copy_that_outlasts_the_disks_age_is_no_old_disk`.

**Not done.** Any late fault could fail a run, but a group's fault waits for a leader by design, and a busy machine would then fail tests by chance. Those only show their time.
