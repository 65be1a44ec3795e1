# `deliver` waited up to 10 s at a frozen node

**Found by** a model tester, on real processes.

**How it showed.** Once a transfer had been refused a few times, Python's `deliver` ended up to 10.8 s after it could be saved. TypeScript had the same code.

**Cause.** A fix of ours doubled the wait after each miss, also when another node had judged the transfer.

**Fix.** Such a refusal keeps the wait short.

**Cost.** None.

**Test.** "A node that judges a transfer keeps the wait at a failing one short", in both libraries. It compares the `wait_ms` of the requests, and fails with the fix taken out.
