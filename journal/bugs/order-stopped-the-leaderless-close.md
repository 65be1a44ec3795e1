# An order to close stopped a leaderless group from closing

**Found by** a model tester, on real processes.

**How it showed.** Two linked nodes had no leader, and one had no path to the ledger. The operator ran `close` at that one. The other's countdown vanished, and the head was still open after five stall limits.

**Cause.** A node that had decided to close ended its count, so its mate had nobody to wait with. The decision itself never reached the ledger.

**Fix.** A closing node counts on until the ledger shows it a close. Its mate closes under the same rules as without the order.
It still leaves the count if it has a better certificate than the one that it tells its mates of, as they would then close with too old a one. Then an order at the mate, or `exit`, is needed.

**Not chosen.** Passing the order on would close sooner. But it needs a new message, and rules for a mate that has lost data. `close` says that nothing may have been sent, and points to `exit`.

**Test.** `an_order_to_close_at_the_one_with_no_ledger_does_not_stop_the_other`, which failed before.

**Cost.** None known.
