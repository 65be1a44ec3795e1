# A test's pause never ended

**Found by** CI, once: `killed_as_the_new_program_starts::it_contests_with_no_peer` printed nothing for 20 minutes. The bug was in the tests' and the driver's `Process::pause`, and not in the node.

**What happened.** That test pauses a node every 100 µs through its switch, and each pause waits until the kernel reports the whole process stopped. Just before the switch, the thread that owns the log's ring ends.
An ending thread waits for its io_uring workers, and cannot be stopped while it does. If the workers have stopped first, neither goes on, and the stop is never reported.

| Guess | A bare C program showed |
|---|---|
| The `exec` loses count of the stopped threads | Wrong: 1.8 million pauses of a process that did nothing but `exec` all ended. |
| A thread ends with a ring | The 16th and the 20th pause hung, with one thread in `io_wq_put_and_exit` and the rest stopped. |

The hung test left no stacks, so this is the only cause that we could find, and is not proven for that run.

**The fix.** A pause that has not ended in 250 ms lets the process run for a moment, and stops it again. The test of the switch is unchanged.

**Test.** `crates/devnet/tests/pause.rs` hung in three runs of three without the fix.
