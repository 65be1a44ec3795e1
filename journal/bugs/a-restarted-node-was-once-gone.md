# A restarted node was once gone

**Not reproduced.** Found by one run of `a_node_shows_its_ledgers_url_without_the_password` on an overloaded machine. A node that had been restarted was gone, with nothing in its log.

**Tried.** 120 runs at the time, and now 91 more, on four shared cores at load averages of 300 to 600. All passed.

**Cause.** Unknown. An error or a panic would have left a line, which points to a signal from outside, such as the kernel's when memory runs out. That is a guess. The tests' `wait_for` names the exit status or signal of the process that it watches, so keep the output if it recurs.

**Test.** None, as nothing brings it about.
