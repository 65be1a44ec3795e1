# A watchtower with a damaged token did not start

**Found by** a model tester, on real processes.

**How it showed.** The `token` in its data folder was zeros. It ended at each start, with a whole vault, and a stale close won.

**Cause.** Any failure to read the token was fatal, though a contest needs none.

**Fix.** With no readable token in its folder it guards, answers 503, is not ready, and reads the file again each second. It does not fall back on the fuel key's token, which may have been revoked.
An error in looking for the file led to just that, and no longer does. A bad `--token-file` is still a mistake that ends the start.

**Test.** `a_watchtower_with_a_damaged_token_contests_and_lets_nobody_in`.
