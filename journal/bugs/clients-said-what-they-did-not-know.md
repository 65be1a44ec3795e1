# Smaller slips of the clients and commands

**Found by:** A model tester, on real processes.

**How it showed:** `follow` from now skipped payments after an outage. `pay_all` said `head_settled` with a partner silent. Python could not encode the end of a coin offer, nor Rust read a `moved` line, and Rust hid a conflict while a partner was down. TypeScript sent NaN as no value. A secret of two lines was refused. `send` said "nothing was deposited" of a credited deposit. `pay 1.5` exited 1.

**Cause:** Each assumed what it had not seen: that a later now is the same, that a forgiven silence was an answer, or that this run was the only one.

**Fix:** `follow` raises until it has a fixed place. Only answers make `pay_all` certain. Deposits say "this run". The others are mended where they arose. `claim --lists` leaves out other heads' reports, and names `all_assets`. `send` offers until the ledger answers: a test on a busy machine showed it waiting for ever otherwise.

**Cost:** A caller of `follow` from now must handle a first failure.

**Tests:** `test_cases.py`, `cases.test.js`, `client_cases.rs`, `a_fraction_of_the_coin_is_wrong_usage`.
