# Reads at an idle group waited for a timer

**Found by** a model tester, on real processes: up to 65 of 150 reads at an idle group's leader took over 100 ms, where 2 ms is usual.

**Cause.** A read waits until a majority has confirmed the leader's term. The confirmation was noted late in a poll, after the step
that lets reads through, and nothing asked for another poll. Under load one came anyway. A peer's new link waits at the same gate.

**Fix.** The node polls again whenever a confirmation arrives. That replaces a narrower case, which did so only if another was wanted.

**Test.** `a_read_at_an_idle_group_waits_for_no_timer`, in the simulator. Without the fix a read took 59 ms of virtual time.
