# A forked Python worker read another's reply

**Found by:** A model tester, on real processes.

**How it showed:** A program made one call and then forked. Its workers got each other's final reports, and each other's customers' tokens.

**Cause:** The children inherited the pool's sockets, and nothing compared a reply with its request.

**Fix:** A pool is tied to a process id. In all three libraries a report, a batch, a sub-account or a token must name what was asked, so the wallet now names a token's `account` and `sub`.

**Other options and wrong guesses:** `os.register_at_fork` misses forks that C code makes, so the id is compared on each request. Pages of feeds and balances name nothing, and rest on the pool alone.

**Cost:** One `getpid` a request.

**Tests:** `clients/cases/replies.json` in each language, and `test_a_forked_child_shares_no_connection_with_its_parent`.
