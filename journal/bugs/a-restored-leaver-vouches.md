# A leaver that was put back from a backup vouched for a later payment

**Found by** a model tester, on real processes, while testing a fix for [a wiped leaver](a-wiped-leaver-took-transfers.md).

**How it showed.** The backup is from before the approval. While the node started, a client resent a payment that was saved after the agreement. A lone node answered `saved` after 6 of 8 starts.
All had signed that payment, but a leaver cannot enforce it. In a group, the restored node briefly gave the look-up, the receipt or the balance.

**Cause.** On its old state the payment's input was unspent, so the node took the resend into its lane. Three checks kept an exposed member from taking transfers, and none looked at those that it had.
In a group, the server hid reads by its own node's exposure, which lags that of the leader that answers them. A poll also told the shell of a saved snapshot just before it told it of the exposure.

**A wrong guess.** We had blamed a question to history that was put before the exposure and answered after it. Such a question carries its old horizon, and is harmless.

**Fix.** `exposure.rs` hides answers and replies as they leave the member that makes them. A final answer becomes `unknown`, as a refusal would say that the transfer had no effect. A firm that has left
asks its history only up to the agreement. A member that only replaces its key may still end its own transfers in the rounds of `agreed`. The shell hears of an exposure first.

That gave `unknown` after `pending` at a member that stays, as one that has lost data is exposed until it knows the manifest. Seed 3821003918 showed it.
The outcome of a `pending` transfer now waits for the exposure's end, and becomes `unknown` only if that will never come.

**Cost.** A transfer that a leaver had `pending` despite its approval ends as `unknown` there. Mates have one more kind of failure to pass on.

**Tests.** In `departures.rs`, with the mutants `answer-while-exposed`, `give-up-while-exposed`, `read-while-exposed` and `look-past-the-agreement`. The last two ask the member as a group's node does, with no server before it.
