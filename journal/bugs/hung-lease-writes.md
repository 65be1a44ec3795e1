# A hung disk cut a node off from the ledger

**Found by** a model tester, on real processes whose writes blocked.

**How it showed.** Thirty-five blocks into a hang, the connection to the ledger broke once, and was never made again. A stale close won.

**Cause.** Each block started one more write of the file `lease`, on the threads that also resolved the ledger's name. After 24 blocks all were stuck.

**Fix.** The file has one write under way, and the newest lease goes next. Polls, offers and probes moved to a thread of their own (`ledger-net/src/apart.rs`), with connections
that the client API does not share. That is inside `ledger-net`, so watchtowers and commands have it too. Disputes also left the queue that they shared with routine offers, where
256 pages could push one out.

**Cost.** One more thread in each process that follows the ledger.

**Test.** `writes_that_hang_do_not_keep_a_member_from_the_ledger` puts a pipe that nobody reads in the file's place.
