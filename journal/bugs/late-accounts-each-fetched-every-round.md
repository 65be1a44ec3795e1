# Accounts that were behind each fetched every round

**Found by** a model tester, on real processes. After a stop of 12 s, the webhooks of 32 accounts never caught up.

**Cause.** At the firm's own member, accounts shared only the cache of whole rounds, which holds 5 s of a head that does 10,000 transfers a second. One page of an account can span 30 s. So the accounts drifted apart, and each fetched all rounds for itself.

**Fix.** Each fetch of old rounds is scanned for all accounts that have a feed, and their movements are kept. Those take far less room than the rounds. A feed looks there first, and fetches only what is not there.

An earlier try read old rounds *through* the scans, as a wallet does at a foreign member. It was dropped, as a reader would then wait for another's fetch, which may be at a member that hangs.

**Cost.** A fetch of old rounds is walked once for each account that is in them, even if only one is behind. The scans take up to 30 MB at an own member too. They hold 125,000 movements, so accounts that are further apart than that still fetch twice.

**Test.** `accounts_that_are_behind_fetch_each_old_round_once` counts the rounds that a member gives. On the old code, each of its three accounts fetched all 1,701.
