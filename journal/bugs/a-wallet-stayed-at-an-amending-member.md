# A wallet stayed at a member that refused with `amending`

**Found by** a model tester, on real processes. The wallet's first member replaced its head key, and an order took 17 s, although the second would have taken it.

**Cause.** Such a member refuses transfers while its condition is `saving`. The wallet left a saving member for a refusal only if that was `stalled`, so it waited for its check of progress.

**Fix.** `amending` counts the same. The wallet leaves at the first such refusal, once it has been there for 2 s.

**Cost.** A wallet with no other member connects anew every few seconds until the amendment is done.

**Test.** `a_wallet_leaves_a_member_that_refuses_transfers_for_an_amendment`. It came with the fix, and the tester's script failed before it.

## Still open: a wallet with no other member

**Found by** a model tester, on real processes. In a pair, the paying wallet listed only the amending member, and its standby another. An order took 33 s, and the first's `/readyz` was 200 in 56 of 59 looks, so a balancer would stay with it.

**Cause.** `link.rs` drops the connection, comes back to the same member, and publishes `saving` again. So neither `/readyz` nor the partner learns of the refusals, and the standby waits its 30 s. No fix has been tried.

**Test.** `a_wallet_is_not_ready_while_its_only_member_refuses_for_an_amendment` is expected to fail. It shows the cause with one wallet, as the pair's wait is only a timing.
