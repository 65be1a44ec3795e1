# Two browser tests failed now and then

**Found by** a model tester, who ran the whole suite in a fresh clone, and traced both.

## A new devnet lost its ledger for a moment

`devnet` sets up with fast blocks, slows them down, and said at once that it was ready. Each lease still went by the old pace, and lapsed before the first slow block.
A test that paused the ledger took that lapse for its own, and its payment was then rightly saved.

The devnet now makes the first slow block at once, and waits until each node has it. Waiting for that block instead would add up to 20 s to a start.

## Old figures read as "history is failing"

A node that cannot measure its disk in a second serves its last figures, and listed that among history's troubles. In the overview's test, 398 rows poll one node, so on a busy machine one of them could turn red and come first.
Another test had been changed to pass over such rows, which would also have hidden a real failure. The tester could not catch the alarm, so this cause is likely, and not proven.

Old figures now have an alarm of their own, which is a warning. The exception is gone from the second test, and the first waits for its top rows, and prints the page if they do not come.

**Tests:** "a lost ledger is no firm's fault" in `troubles.test.js`, `overview.test.js`, and the hung disk in the server's `outages.rs`.

Later, two tests of a stall failed on a very busy machine, as if a group had elected a leader during the pause. Such a leader shows `Recovering`, names the paused member and goes on counting down, as a new test with a hand-over shows.
The first test now has lone members, with the same assertions. The second judges its first trial in which no term has changed.
