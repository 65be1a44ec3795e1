# A yes to a program that could not start

Found by model testers, on real processes.

**How it showed.** A token file was removed or made readable to all, or the node's port needed a file capability. The running process did not mind. When the last firm staged, it ended, and so did each restart.

**Cause.** The check was up to 10 minutes old, did not look at a watchtower's arguments, and knew nothing of ports.

**Fix.** A staged program takes `--help` after a real command line as the question whether it could start. Release 0.8.0 already runs it so, and so gains the check. A yes needs one under 10 s old,
and the switch makes another. A process that fails there stays in the old release: that stalls the head, but it guards.

The check of the data folder reads the whole log, and so stays at 10 minutes. It must not be part of the quick one, which also runs at each restart, when that disk may be failing.

**Cost.** One short process every 4 s while a program is staged, and one more in the stall of the switch.

**Test.** `staging::trust::a_process_whose_start_would_fail_holds_the_switch_up_and_runs_on`. For the port, `a_low_port_passes_only_if_this_thread_could_bind_it`.
