# A stand-in that never left

**Symptom.** In `mass-close.toml`, with 3,000 processes on 32 cores, 24 of 400 heads stalled for good. A node said that its disk had stopped answering. Its write had in fact ended, and lay in the ring unread,
while the thread that votes waited for a lock.

**Cause.** That thread lets go of the member while it submits a write, so that [another can stand in](../decisions/a-shell-for-beats.md#io_uring-can-block) if the call hangs. When it came back it asked for the member
once, and then waited for the lock. If it got no core for the next 250 ms, the stand-in found the lock free and the count of calls unchanged, and took over again. Nobody asked a second time, and only the first
thread can read the ring. Nothing was lost, as the guard ran on, but the head would have closed after its stall limit.

**Fix.** An unchanged count does not show that the thread is still in its call. A flag now does, and the stand-in needs both.
Test: `nobody_stands_in_for_a_thread_that_is_back_and_has_yet_to_get_the_lock`. With the fix, the whole of `mass-close.toml` passed.

A reading of this file half an hour earlier had missed it, by assuming that a thread which is woken runs soon.
