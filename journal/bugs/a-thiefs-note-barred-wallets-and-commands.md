# A thief's note barred wallets and commands

**Found by** a model tester, on real processes, and the simulator's seed 20025421.

**How it showed.** A note that named a sub-account as a book made the wallet ask for ever. A stranger's old sweep barred `pay --id`. A thief's adoption let a wallet with a stale file stop an id.

**Cause.** Any address was followed, commands could disown nothing, and any source lifted the bar of an account that was swept away.

**Fix.** Such a note counts as empty. Commands take `--disowned`, also for a service's memo after a sweep. Only a listed address lifts that bar. Vouches are kept by link, so disowning lifts them in a journal that has read them.

**Options and wrong guesses.** A disowned link is still followed, or an id that it ended could be paid.

**Cost.** A source's row gains two lists, which 0.8.0's rows end without.

**Test.** `crates/sim/src/wallets/tests/notes.rs`.
