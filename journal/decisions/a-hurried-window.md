# A hurried window outruns the lease

[A later entry](../bugs/the-ledgers-time-and-withdrawals.md) ends this for `mine` too, and says where the argument below went wrong.

**Found by** a model tester, on real processes. 0.6.0 has it too.

**How it showed.** Blocks took 20 s. The nodes lost their link to the ledger, its operator set 200 ms or ran `mine`, and a member left within 11 s. A payment was then `saved`.

**Cause.** The lease is 5 of the block times last seen, and the window is counted in blocks.

**It is fixed for a shorter block time, and open for `mine`.** A node that is cut off sees the same whether or not the ledger hurries, and `mine` takes no time. So no lease of any length is safe from it.

| Weighed | Verdict |
|---|---|
| Asking the ledger before each hold | Safe, but every payment then waits for the ledger, which a head exists to avoid |
| Having the ledger wait out old leases before it hurries | Built for blocks that come by the clock. For all blocks it ends `mine` and the block time of one hour, on which the tests and the driver rest. A real ledger has neither |
| Having a watchtower that sees the window end tell its member | Built. It helps only where the watchtower is not cut off too |

**Why no fix keeps `mine`.** Take a member that falls silent with a lease. The ledger cannot tell whether it was killed or cut off, and the member cannot tell whether the ledger hurries.
So either the ledger waits for that lease before it ends a window, or the member holds with no lease, by asking the ledger each time.
Waiting only for members that have not been shown the close is no way out: to kill a node, close, and `mine` the window is the very use that `mine` has.
A cap on the lease only shortens that wait. It must exceed a long poll, or an idle ledger gives no lease, and nodes of 0.6.0 would not keep to it.

A second model read that argument, and agrees with it for `mine`. It tried the wait for every block and every lease. `a_deposit_and_an_exit_outlast_another_ledger_at_their_url`, which has no fault but a spell of blocks by hand, then hung behind a lease of five hours.
But the argument does not cover a shorter block time, where the wait is at most what the window would have taken anyway.

**The fix for that.** The ledger notes when the last lease that it has given ends, and a start assumes that one was just given. After a shortening, by `set` or by a flag, every window stops at its last block until then.
The hold is in the journal, so a replay gives the same chain. It binds a rollback's blocks too, which would otherwise end the window. Blocks go on, as a pause would stall every head.
`mine` is exempt, and so are leases from the block time of one hour.

**Cost.** Going from 20 s to 200 ms, an exit with a window of 44 blocks took 98 s and not 9 s, also if no node was running. A payment sent after it stayed `pending`, where it had been `saved`. Nothing changes while the block time does not.

It takes the ledger's operator, whom members already trust with all money. The manual now says what a ledger must not do.

**The watchtower's word.** One that sees a close says so in every reply, and its member's lease is void until it sees a block that was made later. That goes for groups too, whose holds wait for no watchtower: they ask each second.
A watchtower on a stuck URL so costs a block or two, once. The word is in the reply's `obstacle`, as a new field would break a node of 0.6.0, which shows it as a watchtower that is not ready.

**A replayed block time.** A model tester read that a lapsed lease was measured by the newest view's block time, so that a replay of the same tip from before the blocks were shortened revived it. A test showed that.
The lease now keeps its own block time, which only a view that answers this very query can lengthen.

**Tests.** `a_member_that_is_cut_off_holds_nothing_once_its_watchtower_sees_a_close`, the same for a group, and `a_replay_with_a_longer_block_time_revives_no_lease`.
`a_shorter_block_time_ends_no_window_under_a_lease_unless_the_operator_mines` and `a_held_window_ends_once_the_lease_has` failed without the hold.
`a_lease_ends_before_a_window_that_the_ledgers_operator_hurries` is expected to fail, and so is `a_lease_ends_before_a_window_that_is_mined_while_the_watchtower_is_down`, on real processes.
