# The simulator's operator refuelled only once

**Found by** the simulator: seed 7201508 made no progress.

**Cause.** In the simulator, not the product. Members 1 and 2 had little fuel, and each owed the ledger a header after a loss of data. Member 1 was below its reserve, so no round ran, and member 2 could not reach
its own header. The operator paid member 1 at 221 s. Rounds then ran, member 2 [published from its reserve](owed-header-with-no-working-fuel.md) at 233 s, and waited to be paid, as it should. The operator never looked again.

**Fix.** It pays each member once in a wait, where it paid once for all. An honest member is still paid only if its status asks for that, and one that asks twice still fails the seed.

**Test.** The seed is in `failed-seeds.txt`.

## Nor before an end by agreement

The simulator found seeds 11210 and 16341. A member with meagre fuel paid for its header from the reserve just after the last transfer, and so [signed no more](owed-header-with-no-working-fuel.md), as designed.
All then agreed to end, and nobody paid it. The operator now does, once, and only in such an ending: a close must still work with no refuelling. The bound on the payout is unchanged.
