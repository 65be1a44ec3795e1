# A standby kept orders pending for as long as it stood by

**Found by** a model tester, on real processes.

**Cause.** A standby handed an order over, and waited for the book to show its end. In three cases it never did.

| Case | Fix |
|---|---|
| The partner had paid it, in history that the standby lacks. | The standby reads the partner's report, and gives the order up by name. |
| The partner refused it, as older than its own history. | After 10 s of refusals for any fault of the order but a conflict, the standby takes over. |
| It was the wallet's own, to take back a lapsed offer. The partner does that under other ids. | A standby drops these. |

Taking over in the first case too would be simpler, but the wallet with the gap would then refuse orders that its partner can pay.

**Cost.** Two partners that each refuse an order of the other's take turns every 10 s, until one of those ends.

**Tests.** The last two of `hand_overs.rs`, and `only_a_standby_leaves_a_chore_to_its_partner`. None was run without the fix. The tester's three scripts failed before it, and pass.
