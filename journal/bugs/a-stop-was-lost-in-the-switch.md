# A stop was lost in the switch

Found by a model tester, on real processes. A SIGTERM just after "stopping" was swallowed, and the node ran on in the new release.

**Cause.** Its handler only woke a future that nobody polled any more, and `exec` forgot it.

**Fix.** One thread takes all signals, and the others block them. Before the `exec` that thread is joined. So each signal has either set a flag, which ends the process, or stays pending for the next program.
Looking at a flag alone would leave a gap: another thread may have taken the signal, and be killed by the `exec` before its handler runs. A SIGHUP just after the `exec` no longer kills either.

**Cost.** One idle thread.

**Test.** `staging::trust::a_stop_in_the_middle_of_the_switch_ends_the_node`.
