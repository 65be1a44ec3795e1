# The early guard had only the replaced fuel key

Found by a model tester, on real processes.

**How it showed.** After a change of keys the old fuel key was emptied, and the settings still named the new one as `next_fuel_key`. The node restarted on a folder that could not be listed.
It had its kit, sent no contest, and was paid 0 of 1,000.

**Cause.** The guard that runs while a folder opens was given only `fuel_key`.

**Fix.** One such guard runs for each fuel key in the settings. Choosing by the ledger's manifest was not taken: a rollback can change that, and the ledger takes a fee from any key.

**Cost.** If both keys have money, both may bid for the same contest, as a node and its watchtower do.

**Test.** `exit::hangs::a_start_that_hangs_contests_with_the_next_fuel_key_if_the_old_one_is_empty`.
