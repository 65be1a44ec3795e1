# A standby waited for a partner that could not pay

**Found by** a model tester, who cut the paying wallet's node off from its group. Neither wallet paid for as long as the cut lasted.

**Cause.** The standby believed its partner's `role`, whatever its member's condition was.

**Fix.** While its own member is saving, a standby counts its partner as paying only if that one's member is saving too, and it has ended an id in the last 30 s of having work.
The second rule covers a member that says it is saving and drops all. A wrong guess costs one sweep, as at the start of a stall that one member notices first.

**Tests.** `a_standby_takes_over_from_a_partner_whose_member_is_not_saving`, and one of the second rule in `partner.rs`.
