# Two ways in which history's writer ran away

**Found by** model testers: the first by reading the code, the second with two lying clocks, which made 4,617 files in 40 s.

| | Cause | Fix | Test, in `crates/store`'s `ends` |
|---|---|---|---|
| It started threads without end while writes failed | A share that fails is free again at once, and the loop took shares until there was none | One step takes at most two | `a_writer_that_is_far_behind_returns_the_error_of_a_failing_disk` |
| A file for every round | A part ended after an hour of header time, which half of the members can set | The ledger's height must have risen by 20 too | `clocks_that_leap_in_every_round_make_no_file_of_each` |

The first was never reproduced: it needs a thread to fail before the next is started. Its test bounds the tries, and passed without the fix too.

Going by this machine's clock alone was rejected, as the nodes of a group would then cut different parts, and store everything three times.
