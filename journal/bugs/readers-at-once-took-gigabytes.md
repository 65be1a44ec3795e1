# One token's readers of a feed took gigabytes

**Found by** a model tester, on real processes. A customer's `read` token asked for a page of 400 payrolls on 500 connections, and the node went from 65 MiB to 5.8 GiB. Pages of links took 2.3 GiB, and `/v1/history` 470 MiB.

**Cause.** A request read its page in one turn on a thread, and queued behind all others for a second turn to write it. Only the turns were bounded. The page that it held was also ten times as large as the one that it sent.

**Fix.** A request takes 16 MiB of its token's room, and of the room that all share, before each read. It gives back what the page does not weigh, and keeps the rest until the reply exists. A feed's page is cut to its size in the turn that reads it. Feeds, links, history, snapshots, rounds, excerpts and origins all go this way.

**Options.** A fixed number of places was simpler. But a feed holds its page while it waits for the read barrier, so a few places would have limited a token to a few pages a round, however small. A feed that holds a page and needs room for more waits only a second, and then sends what it has. Otherwise such readers could hold all the room, and wait for each other.

**Cost.** Four more semaphores for each read. A page from which the reader's assets hide wide items can be shorter than before.

**Test.** `readers_of_the_widest_pages_take_no_more_memory_for_being_many`.
