# A URL that caught up on old blocks renewed the lease

**Found by** a model tester, with a relay that replayed the ledger's own replies at four times their pace. The manual had assumed it away.

**How it showed.** A payment was `saved` after the head had settled without it.

**Cause.** Any new tip renewed the lease.

**Fix.** Once the lease has lapsed, or at a start with none, a new tip must also look like the present (`lookout/src/pace.rs`). Either the chain has grown as the clock says since the
last lease, or the tip came about a block time after one that was also seen to arrive.

| Tried or weighed | Verdict |
|---|---|
| Waiting until the height has made up for the lapse | Alone, it doubles every real pause of the ledger. Kept as the quick way back after a cut link |
| Timing the first new block | No: after a long wait it looks timely, whether it ends a pause or begins a replay |
| One timely block after hurried ones | No: one stumble of the replay gives a lease, and one lease saves all that waits. It takes up to four |
| Judging the pace only during a lapse | No: a model tester began the replay slowly, and it then kept the lease at any speed. A run of quick tips now renews nothing. The slow blocks themselves still give one |
| Counting quick tips, and taking one off for each timely one | No: a third model tester showed blocks 1.5, 0.75 and 0.75 block times apart, as a cache does. The count never fell, and a healthy head stalled and closed. It now counts the time gained, which one late block can make up |
| Letting one late block make up all the time gained | No: a fourth model tester paused a fast replay once, for four block times, and got a lease. An endpoint that has gained all that is counted now needs several timely blocks (`long_pauses_in_a_fast_replay_give_no_lease`) |
| A time in the view | It would catch every lag, but make saving depend on synchronized clocks |

**Cost.** One more block after a pause of the ledger, a reboot or a lost disk. Blocks that are mined by hand give no lease, unless the block time is the longest,
one hour; the workload driver now sets that while it hurries its set-up. A replay at up to 1.25 times the ledger's pace is still taken for a slow ledger.

**Tests.** `an_endpoint_that_catches_up_gives_no_lease_even_if_it_stumbles`, with every offer answered, `blocks_that_are_seen_unevenly_at_the_right_pace_keep_the_lease_and_win_it_back`, and `a_long_pause_of_the_ledger_costs_one_block_more_and_an_outage_of_the_link_none`.
