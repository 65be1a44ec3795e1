# A stop was lost in the switch

Found by a model tester, on real processes. A SIGTERM just after "stopping" was swallowed, and the node ran on in the new release.

**Cause.** Its handler only woke a future that nobody polled any more, and `exec` forgot it.

**Fix.** The ledger's thread takes all signals, and the others block them. Before the `exec` it blocks them too. So each signal has either set a flag, which ends the process, or stays pending for the next program.
Looking at a flag alone would leave a gap: another thread may have taken the signal, and be killed by the `exec` before its handler runs. That gap remains only while a helper of the ledger's thread is alive, as those inherit its mask.
A SIGHUP just after the `exec` no longer kills either.

The first fix had a thread of its own for this. An idle node may keep only four, so that thousands fit on a machine.

**Test.** `staging::trust::a_stop_in_the_middle_of_the_switch_ends_the_node`.
