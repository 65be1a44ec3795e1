# A member left incoming payments out, or repeated one

**Found by** a model tester, with a proxy in front of a real member. One payment never reached `/v1/incoming` or the webhook, and another was listed eleven times.

**Cause.** The member's feed chose the items and the next cursor. Only each item's existence was proven.

**Fix.** Items and cursors are made from [every round](../decisions/reading-every-round.md). The member's feed only wakes a waiting reader. History that is gone is posted as a `gap`, where it was only logged.
A hidden item could also make a withdrawal final with no number, and the simulator's check of that had been turned off. It is on again. A withdrawal now needs its number unless history was stepped over,
and a feed that passes one of the wallet's own transfers is read again.

**Tests.** `no_member_can_hide_repeat_or_hold_back_an_incoming_payment`, `both_readers_are_told_of_history_that_is_gone`, and the seeds.
