# One caller fills the queue of old look-ups

Found by a model, reading the code, and reproduced in the store alone. With 2,000 transfers of unknown inputs before each turn of the store, a look-up of an old transfer got `not_here_yet` for five turns. With none it got its answer. No answer was wrong. It was not tried on real processes, where the queue drains all the time, so that a look-up should be delayed and not shut out.

**Cause.** Each unknown id and input left an errand for every volume, in one queue of 1,024. One that found it full was dropped, and the rest ran in order.

**Options.**

| Option | Verdict |
|---|---|
| A longer queue | The same flood then makes a longer wait. |
| A share for each kind of question | A resend of an old transfer has a missing input too, so it cannot be told from the flood until the store has answered. |
| Drop the oldest errand | The flood then pushes out the others' errands. |
| A share for each token | Chosen. |

**Fix.** Each token's submissions have a line of their own, and reads have another. The lines take turns, and one may grow only while it leaves as many places to the rest. Intake remembers which token had which tickets, so that nothing new travels with each transfer.

**Cost.** A group's follower sends its leader eight more bytes with each batch. Reads share one line, as the server already limits how many a token has open.

**Test.** `a_flood_of_unknown_inputs_holds_up_no_look_up_of_an_old_transfer`, which failed before the fix. Its flood now comes from a named caller.
