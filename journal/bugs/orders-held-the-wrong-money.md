# Orders held the wrong money

**Found by** a model tester, on real processes.

**How it showed.** An expired order kept its money, so the next failed for good. A whole batch was taken on the money of a payment that was being cancelled and won. An unaffordable order for later barred batches.

**Cause.** Only an order's turn at its purse looked at expiry, and a verdict freed money that a dropped link could still spend.

**Fix.** Each height expires orders in every line. An order that needs expiring money waits. One function says what is owed, and an offer's unsaved goods count for nothing.

**Options and wrong guesses.** Freeing the money at once would let a false height rob a batch.

**Cost.** Such an order waits a block more.

**Test.** `crates/sim/src/wallets/tests/funds.rs`.
