# A member's word on the time binds no later seal

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** In a head of two, a statement up to a time ended on the members' words. A group then handed over to a node whose clock was 75 s slow, and the next payment was
stamped before that time. It was in neither that statement nor the next, and nothing was called doubtful.

**Cause.** The word is one machine's, at one moment. A later leader, or a clock that is set back, seals with an earlier time.

**Fix.** A member logs its word before it gives it, in a group on two nodes, and no later seal has an earlier time.
The word goes no further than the time that the statement asks about, which is `until_ms`.

| Option | Verdict |
|---|---|
| Bind each member to its whole clock | One question while most clocks are ahead would stop the head's time until that date. |
| Bind it to the least of all clocks | It takes a second exchange, and clocks that are wrong together still do the same. |
| Keep a word however far ahead it is | On one machine the bookkeeper's clock is wrong with the others. A year's error would spoil a year's statements. |

**Cost.** A sync at each member for a statement that ends after the last snapshot, and at most ten a second whoever asks. Stamps stand still while clocks are behind a word.

**Test.** `crates/sim/tests/sim/horizons.rs`. The first was expected to fail before.

**Still open.** A word over a day ahead of the clock is dropped, as no member can tell which of the two readings was right. That hides a payment only if the head was idle for as long, since time otherwise falls, which statements name.
A word binds only an honest member that keeps its disk.

A second model weighed three ways to close it. Take head A, whose clocks go back by days, and head B, whose clocks were days ahead and are put right. A member sees the same in both.

| Option | Verdict |
|---|---|
| Give no word over a day past the last stamp | After every idle weekend, statements by time would be refused. |
| Keep the word for one more seal, or run an empty round when it is given | Time would fall, and A's statements would name that. But B would get a stamp that is days ahead, though it never sealed with a wrong clock. Its statement for that date would take in all snapshots since, and where history is gone its wallets would pay no new id until then. |

B is the likelier: a clock that is unset goes back past the last stamp, which statements do name. So this stays as it is by choice, and `clocks_that_are_ahead_do_not_stop_the_heads_time` holds us to it.
