# A member hid an account's first spell

**Found by** reading the code, and shown on real processes by a model tester. An account paid out all that it had under an id, and was funded again. A command with a new journal was shown only the second spell, and paid again.

**Cause.** The audit follows entries, and none links the two spells. **Fix.** [Every round is read](../decisions/reading-every-round.md). That also shows a hidden sweep from a stolen key.

The simulator's liar had been taught to avoid this. In a third of the seeds it now hides whatever it is given the chance to, also with changes of key and history that is gone.
In the rest the wallet takes its word, which tests the audit.

**Tests.** `money_that_has_all_left_an_account_cannot_be_hidden`, `reading_every_snapshot_finds_money_that_has_all_left_the_account`, and the seeds, which fail without the rule.
