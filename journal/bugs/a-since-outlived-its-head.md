# An account's `since` outlived its head

**Found by** a model tester, reading the code.

**Cause.** Up to the snapshot `since`, a wallet takes any member's word for which rounds concern the account. The number stays in the file after a move, and in the new head a liar could hide all income up to it.

**Fix.** A journal that follows a head notes the accounts that it was made with, and ignores their `since` and `former_since`.

**Nearby.** A limited token could send `rest`, which is for a partner's hand-over, and so skip the check that its whole batch is covered. It now gets 400.

**Cost.** Without an `own` member, such an account's first read covers all of the new head.

**A second fix.** A journal that 0.8.0 made had no such note. Its first start now writes one, from its cache, or from the ledger if that was lost, which also puts the old ids in doubt. An account that is added after a move keeps its `since` only if it is `new`. The tests with `release_0_8` in `later_heads.rs` show it.

**Tests.** `a_since_of_the_old_head_lets_no_member_hide_income_in_the_next`, `a_customer_cannot_pass_a_batch_off_as_a_partners_rest`.
