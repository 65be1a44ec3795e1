# The feed went wrong at a change of key

**Found by** a model tester, following the runbook.

| How it showed | Cause |
|---|---|
| The account's own sweep was listed and posted as new money. | Only loans were left out. |
| `/v1/incoming` skipped what reached the old address just before the sweep. | It read only the present address. |
| With a new journal, the webhook never posted those. | It read a former address only if it had a cursor for it. |
| After a failover it posted what a thief paid in and took back. | "The first sweep" meant that this journal still had that cursor. |

**Fix.** The route and the webhook read one feed. It merges the present address with each listed former, up to its first sweep to one of the account's addresses, which the engine has from history.
A sweep to anywhere else may be the thief's. After history that is gone, a sweep counts as the first only if its target had not spent. A former with no such sweep is left out, and pages say so.
Sweeps are listed with a kind of their own: leaving them out would hide what late payers sent to the old address.

**Cost.** A receiver that credits every item must now look at `kind`. The client packages of 0.6.0 raise on the new kinds, which credits nothing.

**Test.** `a_former_address_is_in_the_feed_up_to_its_first_sweep_whatever_the_journal`.
