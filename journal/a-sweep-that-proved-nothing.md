# `sweep` succeeded where it had not done its job

**Found by** a model tester, twice. Each ended with an id paid twice.

| How it showed | Cause | Fix |
|---|---|---|
| With a token for the old address only, it swept to an address that had spent. | Any error counted as "unused". | It stops, and names `--to-used`, which goes on at once. |
| The thief had taken all, so it moved nothing and exited 0. The old key paid ids again when money came. | Only a transfer can mark an address as replaced. | With no such transfer in history it fails, and says to pay the address 1 and sweep that. |

The new key cannot leave that mark: a stranger could then do the same. Spending in history that is gone is still not seen.

**Tests.** `a_sweep_does_not_take_an_address_for_new_that_it_cannot_see` and `a_sweep_that_finds_nothing_succeeds_only_if_an_earlier_one_has_retired_the_address`.
