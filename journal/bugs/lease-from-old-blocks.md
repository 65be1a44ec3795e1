# A URL that caught up on old blocks renewed the lease

**Found by** a model tester, with a relay that replayed the ledger's own replies at four times their pace. The manual had assumed it away.

**How it showed.** A payment was `saved` after the head had settled without it.

**Cause.** Any new tip renewed the lease.

**Fix.** A view says how old its tip is, by the endpoint's own clocks, and repeats a nonce from the query. The lease runs from when the query left, less that age.
An endpoint that copies blocks tells their true age, and one that serves recorded answers has the wrong nonce. To pass, it must lie. Views that give no lease still serve for disputes.

The first fix judged the pace at which tips came. It was patched four times, and was then deleted: no pace tells a replay from a ledger that has paused and goes on.

| Tried or weighed | Verdict |
|---|---|
| Waiting until the height has made up for the lapse | It doubles every real pause of the ledger |
| Timing the first new block | After a long wait it looks timely, whether it ends a pause or begins a replay |
| One timely block after hurried ones | One stumble of the replay gave a lease, and one lease saves all that waits |
| Judging the pace only during a lapse | A model tester began the replay slowly, and it then kept the lease at any speed |
| Counting quick tips, and taking one off for each timely one | A third showed blocks 1.5, 0.75 and 0.75 block times apart, as a cache does. A healthy head stalled and closed |
| Letting one late block make up all the time gained | A fourth paused a fast replay once, and got a lease. After that patch, a replay at up to 1.25 times the pace still did |
| The tip's time, against the node's wall clock or an offset kept with the lease | Weighed only. A node on an empty disk whose clock is ahead, or a ledger whose clock is set back, looks just like a replay. Either the replay passes or a healthy head closes |
| A paid transaction of the node's own as proof of freshness | It needs no clock at all, but costs fuel, fails in a flood, and is built from a view that may be old |
| The nonce alone | An honest copy that is catching up would repeat it |
| **The tip's age and the nonce** | Chosen. No clock is compared with another |

A model tester then put a quick gateway that dropped the nonce beside a true URL that was 1.5 blocks late. The true views were all "behind", so a healthy head closed. A tip that was used before now renews
the lease by its age, however late it comes (`a_late_endpoint_renews_the_lease_if_the_one_ahead_cannot_date_its_tips`). Tips with no age are logged.

**Cost.** The ledger must be upgraded first, and a real one must tell its tip's age. A URL that is always more than about three blocks behind gives no lease.
A start and the end of a pause no longer wait for a further block. A second ledger process that mines on a copy of the journal is a fork, which nothing here detects.

**Tests.** `a_replay_at_the_ledgers_own_pace_gives_no_lease` puts a tape before a real ledger, with offers answered, and failed before. `old_blocks_give_no_lease_at_any_pace` and
`new_blocks_give_a_lease_at_any_pace_and_at_once_after_a_pause` have every pace above.
