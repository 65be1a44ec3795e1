# Members closed the head as soon as the ledger was back

**Found by** a model tester, reading the code, and shown in the simulator.

**How it showed.** One member lost the ledger, a payment began to wait, and the others lost it too. When it came back, the first to reach it closed, though all could have saved within a block.
With all cut off at the same moment nothing showed, as a count ignores the first blocks that it sees.

**Cause.** The blocks of the outage were added in one step, and the limit was past before any peer had a lease again.

**Fix.** A member whose tip jumps after its lease has lapsed is spared 5 blocks, as after a restart, and out of the same bounded allowance. Not counting the jump would let a link that comes and goes put off an exit without bound.

**Cost.** A close that is due after such an outage comes 5 blocks later.

**Tests.** `members_that_all_lost_the_ledger_for_long_save_what_waits_and_do_not_close` and `a_member_that_is_back_on_the_ledger_soon_closes_if_the_stall_goes_on`.

Groups and short blocks needed [a second fix](group-closed-on-reconnecting.md).
