# Tests would have passed an audit that was not made

**Found by** a model tester, who was reading [the fix that added `not checked`](the-driver-reported-what-it-had-not-read.md).

**How it showed.** Only by reading. A member that answered the driver's last reads with errors, or that hung at the end, used to break a rule. After that fix it was only listed under `missed`.

**The cause.** The driver's own tests and `scripts/compare.py` ignore most of `missed`, as limits depend on the machine. So they had become less strict, with no change to their text.

**The fix.** Every test that reads a report now fails on `not checked`, except the one that provokes it. So does a comparison.

**The cost.** None: each such case failed before.

**The test.** `a_head_that_ends_in_a_stall_is_not_checked_and_its_fault_has_its_true_time` shows a report with no violation and two such entries, which the other tests' helper would have passed.
