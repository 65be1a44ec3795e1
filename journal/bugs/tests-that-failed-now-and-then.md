# Tests that failed now and then

**Found by** CI, three times in a row, each time in a test that had just passed. A model tester then ran the tests many times over, under load and with their processes stopped for moments, and found these causes. In none did the product hang.

| Test | Cause | Fix |
|---|---|---|
| All that call `lose_history`, and `upgrade::forged` | They emptied a disk, and counted on the member starting from a checkpoint. If its first link is replaced, it fetches the whole log instead, so no history was lost and the wait could not end. | The member keeps the certified checkpoint and nothing else, so it has no choice. |
| The checker's runs | Every link passed through the loop that also makes and records the load. A starved loop silenced all links for longer than a lease. | Each proxy is a process. A stuck run now names that first, before what a short record seems to show. |
| `a_nodes_files` | It spoilt the log's last file, which is nearly always a spare full of zeros. When it did hit the real log, it took `not_here_yet` for a wrong answer. | It passes over files of zeros, so it now tests the real log every time, and waits out that refusal. |
| `the_page_and_the_metrics_name…` | On a busy machine the whole head is slow, and the page says that instead. | It sums up the real status with the slowness taken out. |
| Amendments and ends with a group | An election voids an order, and the tests gave theirs once. | One helper gives it again after that answer, as the answer says to. A group's `unknown` is resent likewise. |
| `a_start_reads_only_the_journal…` | The search for damage sometimes ended before the status was compared. | It waits for the search, and expects its result. |
| `old_connections` | They allow a lag of three blocks of a second, and a stop of the test itself counted. | They measure for how long any process stood still, and allow just that much more. On a quiet machine that is nothing. |
| `small_copies` | Every node copies and hashes the staged program, which had 334 MB, beside the simulator's sweeps. | The program has under half of that, and the simulator runs afterwards. **The test still goes by the clock, and still gives a late trial more time.** |
| The pages' tests | They wait for the headline "Saving", which a busy machine rightly does not show. | They no longer run beside the Rust tests or the compiler. **They still need a machine that saves a round in 200 ms.** |

A ninth cause was in a test of `wallet move`, which is gone. The hang of `it_contests_with_no_peer` has [its own entry](a-pause-that-never-ended.md).

## Reading a failure

A test that returned an error printed no log, a wallet's and a watchtower's were never printed, and the folder was deleted. A hung command ended after 20 minutes with no word.

| Way | Verdict |
|---|---|
| Print and keep when the devnet is dropped in a panic | It was so. It misses about 170 tests that return their error, and any that nextest ends. |
| An error type that panics as it is made | It would change every such test, and the macros of `anyhow`. |
| **A script around each test, which sees its exit status** | Chosen. nextest calls such scripts experimental. |

**Cost.** The suites run in turn, so CI takes some minutes longer. Backtraces have no line numbers inside the libraries.
