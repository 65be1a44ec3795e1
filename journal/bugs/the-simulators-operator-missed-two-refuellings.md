# The simulator's operator missed two refuellings

**Found by** the simulator: 5 of 20,000 worlds made no progress. In each, a member with little fuel had lost data, [paid for its header from its reserve](owed-header-with-no-working-fuel.md), and was waiting to be paid, as it should.

**Cause.** In the simulator, not the product. Its operator looked for such a member only while it waited for a transfer, and not for the deposit after that. It also went by the status, which a liar never gives.

**Fix.** It looks once in either wait, and pays a liar that has owed a header and has less than its reserve. An honest member is still paid only if its status asks for that.

**Test.** All five seeds passed once only that was changed. Two are in `failed-seeds.txt`.
