# A leader that was still cut off closed within its group's grace

**Found by** a model tester, on real processes, after [the grace was given to every node](group-closed-on-reconnecting.md).

**How it showed.** All members lost the ledger for longer than the stall limit while a payment waited. The group's leader was back first, and was restarted. A mate that was still cut off led next, and closed at once. All were back 2 s after the first.

**Cause.** A node began its grace only when it saw the jump in height itself. The count that had jumped reached it through the log.

**Fix.** A node that takes over a count whose height has jumped past all that it knows gets the grace then. It goes by the clock, as that node sees no blocks: 5 block times, and at least 4 s. It gets its own once it is back, within the same bound on all graces.

Letting no blind leader close was not chosen. Its mates may be unable to lead, and the close would then wait for ever.

**Test.** `so_does_a_next_leader_that_is_not_back_on_the_ledger_yet`, with a mutant. It also requires the close if the peers stay away. **Cost:** such a close comes up to one grace later.
