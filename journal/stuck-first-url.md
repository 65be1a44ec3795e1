# Commands believed a stuck first ledger URL

**Found by** a model tester, on real processes.

**How it showed.** With a stuck URL before a current one, `exit` called a closed head open and its new fuel key empty, at every run. A stale close won. `deposit` and `claim` failed likewise.

**Cause.** Only polls asked every URL. A single question went to the first that answered, and a command begins with one.

**Fix.** Before its first question, a client that expects a certain ledger asks all its URLs, and waits up to 3 s for the rest once one has answered. From then on it refuses what is behind. It asks again in the background, at most every 10 s,
for wallets that run on. `exit` also refuses a view that is older than its certificate. **Cost:** a URL that hangs delays a command by 3 s.

**Test.** `a_first_url_that_is_stuck_is_not_believed_over_one_that_is_ahead`.
