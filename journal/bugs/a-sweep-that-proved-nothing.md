# `sweep` succeeded where it had not done its job

**Found by** a model tester, twice. Each ended with an id paid twice.

| How it showed | Cause | Fix |
|---|---|---|
| With a token for the old address only, it swept to an address that had spent. | Any error counted as "unused". | It stops, and names `--to-used`, which goes on at once. |
| The thief had taken all, so it moved nothing and exited 0. The old key paid ids again when money came. | Only a transfer can mark an address as replaced. | With no such transfer in history it fails, and says to pay the address 1 and sweep that. |

The new key cannot leave that mark: a stranger could then do the same.

A third model tester showed the same where the target's spend had expired: its journal knew that it had spent, ignored the sweep, and paid an id again. `sweep` now stops wherever history is gone.
Looking for entries that the rest of history does not explain would miss a target that had paid out all it had. **Cost:** with `keep_days`, every sweep needs `--to-used`.

**Tests.** `a_sweep_does_not_take_an_address_for_new_that_it_cannot_see`, `a_sweep_does_not_take_an_address_for_new_whose_history_is_gone` and `a_sweep_that_finds_nothing_succeeds_only_if_an_earlier_one_has_retired_the_address`.
