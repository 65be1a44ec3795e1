# A hurried window outruns the lease

**Found by** a model tester, on real processes. 0.6.0 has it too.

**How it showed.** Blocks took 20 s. The nodes lost their link to the ledger, its operator set 200 ms or ran `mine`, and a member left within 11 s. A payment was then `saved`.

**Cause.** The lease is 5 of the block times last seen, and the window is counted in blocks.

**It is open.** A node that is cut off sees the same whether or not the ledger hurries, and `mine` takes no time. So no lease of any length is safe from it.

| Weighed | Verdict |
|---|---|
| Asking the ledger before each hold | Safe, but every payment then waits for the ledger, which a head exists to avoid |
| Having the ledger wait out old leases before it hurries | Safe, but it ends `mine` and the block time of one hour, on which the tests and the driver rest. A real ledger has neither |
| Having a watchtower that sees the window end tell its member | Built. It helps only where the watchtower is not cut off too |

**Why no fix keeps `mine`.** Take a member that falls silent with a lease. The ledger cannot tell whether it was killed or cut off, and the member cannot tell whether the ledger hurries.
So either the ledger waits for that lease before it ends a window, or the member holds with no lease, by asking the ledger each time.
Waiting only for members that have not been shown the close is no way out: to kill a node, close, and `mine` the window is the very use that `mine` has.
A cap on the lease only shortens that wait. It must exceed a long poll, or an idle ledger gives no lease, and nodes of 0.6.0 would not keep to it. None of these was built.

It takes the ledger's operator, whom members already trust with all money. The manual now says what a ledger must not do.

**The watchtower's word.** One that sees a close says so in every reply, and its member's lease is void until it sees a block that was made later. That goes for groups too, whose holds wait for no watchtower: they ask each second.
A watchtower on a stuck URL so costs a block or two, once. The word is in the reply's `obstacle`, as a new field would break a node of 0.6.0, which shows it as a watchtower that is not ready.

**A replayed block time.** A model tester read that a lapsed lease was measured by the newest view's block time, so that a replay of the same tip from before the blocks were shortened revived it. A test showed that.
The lease now keeps its own block time, which only a view that answers this very query can lengthen.

**Tests.** `a_member_that_is_cut_off_holds_nothing_once_its_watchtower_sees_a_close`, the same for a group, and `a_replay_with_a_longer_block_time_revives_no_lease`. `a_lease_ends_before_a_window_that_the_ledgers_operator_hurries` is expected to fail.
