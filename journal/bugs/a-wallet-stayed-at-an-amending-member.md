# A wallet stayed at a member that refused with `amending`

**Found by** a model tester, on real processes. The wallet's first member replaced its head key, and an order took 17 s, although the second would have taken it.

**Cause.** Such a member refuses transfers while its condition is `saving`. The wallet left a saving member for a refusal only if that was `stalled`, so it waited for its check of progress.

**Fix.** `amending` counts the same. The wallet leaves at the first such refusal, once it has been there for 2 s.

**Test.** `a_wallet_leaves_a_member_that_refuses_transfers_for_an_amendment`. It came with the fix, and the tester's script failed before it.

## A wallet with no other member

**Found by** a model tester, on real processes. In a pair, the paying wallet listed only the amending member, and its standby another. An order took 33 s, and the first's `/readyz` was 200 in 56 of 59 looks, so a balancer would stay with it.

**Cause.** `link.rs` dropped the connection, came back to the same member, and published `saving` again. So neither `/readyz` nor the partner learnt of the refusals, and the standby waited its 30 s.

**Fix.** The member's status says that it refuses transfers, which its own `/readyz` already went by. The wallet now takes such a member for `stalled`. Remembering the refusals would not do, as a wallet that stands by sends nothing that could show their end.

**Cost.** The wallet's status says `stalled` while other members are saving.

**Tests.** Both of `leaving_members.rs`.
