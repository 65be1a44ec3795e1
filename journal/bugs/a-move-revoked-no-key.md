# A move left a replaced key good on the main ledger

**Found by** a model tester, reading the code.

**Cause.** Only `rekey` revokes, and before 0.9.0 it could not. So a key that was replaced then, or with `--only head`, could still spend what reached its address on the ledger.

**Fix.** A move has the owner's key and knows which keys were replaced, so its last step revokes them. If the ledger is too old or too slow for that, it warns, and names the command that does it.

**Options.** Revoking beside the deposits would be quicker, but a paid revocation could then compete with them for the owner's coins.

**Cost.** One more wait for finality for each key that was not revoked yet.

**Test.** The end of `a_second_owners_feed_waits_until_its_move_has_looked_for_a_thief`.
