# Rounds went by a height of the ledger that had long passed

**Found by** a model tester, on real processes.

**How it showed.** After an outage of the ledger, a transfer was paid 51 final blocks after it had expired. An idle head refused a large withdrawal for ever. After a pause, a payment was dated before it was made.

**Cause.** A member sealed with whatever height it had last seen. Room was judged at the header's height, which only a round raises. And the newest reply set the clock, however long it had waited.

**Fix.** A member seals only on a view that is recent and complete. A transfer that would have room at the final height asks for a round. The clock is the latest reckoning among the replies of the last five block times.

**Options and wrong guesses.** Only *beginning* no round on an old view is not enough, as a liar would begin it. Asking for a round whenever the list is full would run one in every block, and make a waiting transfer a stall.
The simulator's liars got their low heights by not looking at the ledger, and so stopped sealing: they now ignore this rule. Its first view was also slow enough to hide two races of a start, and is now immediate half the time.

**Cost.** A member with no ledger now stalls the head at the seal, and not at the hold, so its peers see it owe a `seal`.

**Tests.** `heights` in the simulator, with the mutants `seal-on-an-old-view` and `room-by-an-old-height`, and the tests in `ledger/clock.rs`.
