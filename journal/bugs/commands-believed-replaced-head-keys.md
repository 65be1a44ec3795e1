# Commands that had a ledger believed replaced head keys

**Found by** a model tester, on real processes.

**How it showed.** After an amendment, a member with the replaced key served a copy of the head from before. `rekey` exited 0, and the stolen account key then took 7,000. `pay`, `statement` and `archive save` believed it too.

**Cause.** The ledger was asked only if the member showed a later manifest.

**Fix.** A command that is given a ledger now has its manifest confirmed there before it believes a proof, unless the member is its own. `rekey` and `send` wait half a second for that, make the change in any case, and succeed only once it is confirmed.

**Cost.** With `--ledger`, these commands fail while the ledger is away. A stolen key can live half a second longer.

**Test.** `a_command_that_is_given_a_ledger_believes_no_keys_that_it_has_not_confirmed`, and the member that denies the amendment in `former_members.rs`. Both failed before the fix.
