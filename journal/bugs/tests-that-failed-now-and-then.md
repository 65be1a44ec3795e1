# Tests that failed now and then

**Found by** CI, three times in a row, each time in a test that had just passed. A model tester then ran the tests many times over, under load and with their processes stopped for moments, and found these causes. In none did the product hang.

| Test | Cause | Fix |
|---|---|---|
| All that call `lose_history`, and `upgrade::forged` | They emptied a disk, and counted on the member starting from a checkpoint. If its first link is replaced, it fetches the whole log instead, so no history was lost and the wait could not end. | The member keeps the certified checkpoint and nothing else, so it has no choice. |
| The checker's runs | Every link passed through the loop that also makes and records the load. A starved loop silenced all links for longer than a lease. | Each proxy is a process. A stuck run now names that first, before what a short record seems to show. |
| `a_nodes_files` | It spoilt the log's last file, which is nearly always a spare full of zeros. When it did hit the real log, it took `not_here_yet` for a wrong answer. | It spoils both the spare and the real log, and waits out that refusal. Every other answer meanwhile must be right. |
| `the_page_and_the_metrics_name…` | On a busy machine the whole head is slow, and the page says that instead. | It sums up the real status with the slowness taken out. |
| Amendments and ends with a group | An election voids an order, and the tests gave theirs once. | One helper gives it again after that answer, as the answer says to. A group's `unknown` is resent, if it came after that group's 2.5 s. |
| `a_start_reads_only_the_journal…` | The search for damage sometimes ended before the status was compared. | It waits for the search, and expects its result. |
| `old_connections` | They allow a lag of three blocks of a second, and a stop of the test itself counted. | A late trial does not count if a process stood still meanwhile. Each must still have a trial that is in time. |
| `small_copies` | Every node copies and hashes the staged program, which had 334 MB, beside the simulator's sweeps. | The program has under half of that, and the simulator runs afterwards. **The test still goes by the clock, and still gives a late trial more time.** |
| The pages' tests | They wait for the headline "Saving", which a busy machine rightly does not show. | They no longer run beside the Rust tests or the compiler. **They still need a machine that saves a round in 200 ms.** |

Runs at a load of 250 to 300 then showed six more:

| Test | Cause | Fix |
|---|---|---|
| A watchtower that is started again in the same process | A read of the old one still held the folder's lock. | Stopping it waits for the locks. |
| `rule_4_catches_double_spends…` | The audit shows three breaches of a rule, and the resends of a slow run took those places. | The doctored history drops that pair's answers. |
| The driver's test of a stay | It took a transfer that no client had seen saved for one that was not saved. | It goes by the snapshots. |
| The libraries' tests of a stall | They sent a transfer right after SIGSTOP, and the member's other threads could still save it. | They wait until every thread has stopped. |
| `a_running_wallet_renews…` | It wanted exactly two kept records, and once found three. We did not find out whose the third was. | It wants those of both accounts, and all that are kept must be renewed. |
| The driver's runs on three hosts | They last 12 s by the clock, and all of the driver's tests began at once. | At most one for every four cores runs at a time. **They still fail on a machine that is too slow for their workloads.** |

A ninth cause was in a test of `wallet move`, which is gone. The hang of `it_contests_with_no_peer` has [its own entry](a-pause-that-never-ended.md).

A model that wrote none of these changes read them. Our first versions of three were weaker than the old tests, and are mended above: `old_connections` added the standstill to its limit, so a guard that hung earned its own excuse; `a_nodes_files` dropped a wrong balance along with `not_here_yet`; and any `unknown` passed at a group.
It also noted that a repeated order does not check that an election really took place, and that the page's test no longer shows that a disk of 40 ms is not called slow. Those stand.

## Reading a failure

A test that returned an error printed no log, a wallet's and a watchtower's were never printed, and the folder was deleted. A hung command ended after 20 minutes with no word.

| Way | Verdict |
|---|---|
| Print and keep when the devnet is dropped in a panic | It was so. It misses about 170 tests that return their error, and any that nextest ends. |
| An error type that panics as it is made | It would change every such test, and the macros of `anyhow`. |
| **A script around each test, which sees its exit status** | Chosen. nextest calls such scripts experimental. |

**Cost.** The suites run in turn, so CI takes some minutes longer. Backtraces have no line numbers inside the libraries.
