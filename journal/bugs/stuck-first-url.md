# Commands believed a stuck first ledger URL

**Found by** a model tester, on real processes.

**How it showed.** With a stuck URL before a current one, `exit` called a closed head open and its new fuel key empty, at every run. A stale close won. `deposit` and `claim` failed likewise.

**Cause.** Only polls asked every URL. A single question went to the first that answered, and a command begins with one.

**Fix.** Before its first question, a client that expects a certain ledger asks all its URLs, and waits up to 3 s for the rest once one has answered. From then on it refuses what is behind. It asks again in the background, at most every 10 s,
for wallets that run on. `exit` also refuses a view that is older than its certificate. **Cost:** a URL that hangs delays a command by 3 s.

Another model tester found two routes left. Wallets, `receipt --verify` and `balance --on-ledger` expected no ledger, so they never asked the others; now they do.
And a current URL that took 4 s to connect lost to the stuck one. `exit` now waits up to 12 s for every URL before it takes a head to be open (`a_caller_that_is_in_no_hurry_waits_for_a_slow_url`).
Other commands could still be misled by that pair, into a refusal. Now that a view [tells its tip's age](lease-from-old-blocks.md), the 3 s start only with a tip under two block times old.
Otherwise every URL gets its full 30 s (`a_url_with_no_young_tip_cuts_no_wait_for_a_slow_one_short`). **Cost:** that long a wait if one URL hangs, and the others are stuck or the ledger has paused.

**Tests.** `a_first_url_that_is_stuck_is_not_believed_over_one_that_is_ahead`, and for the wallet `a_first_ledger_url_that_is_stuck_hides_no_settlement`.
