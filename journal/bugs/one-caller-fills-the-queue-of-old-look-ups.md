# One caller fills the queue of old look-ups

**Open.** Found by a model, reading the code, and reproduced in the store alone. With 2,000 transfers of unknown inputs before each turn of the store, a look-up of an old transfer got `not_here_yet` for five turns. With none it got its answer. No answer was wrong. It was not tried on real processes, where the queue drains all the time, so that a look-up should be delayed and not shut out.

**Cause.** Each unknown id and input leaves an errand for every volume, in one queue of 1,024. One that finds it full is dropped.

**Options.**

| Option | Verdict |
|---|---|
| A longer queue | The same flood then makes a longer wait. |
| A share for each kind of question | A resend of an old transfer has a missing input too, so it cannot be told from the flood until the store has answered. |
| Drop the oldest errand | The flood then pushes out the others' errands. |
| A share for each token | Right, and not built. The store does not know who asks, so the token must be carried through the head's jobs for verdicts. |

**Test.** `a_flood_of_unknown_inputs_holds_up_no_look_up_of_an_old_transfer` is expected to fail. A fix must give its two callers their names.
