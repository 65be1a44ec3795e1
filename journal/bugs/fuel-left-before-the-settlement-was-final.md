# `ledger pay` emptied a fuel key before the settlement was final

**Found by** a model tester, with real processes.

**How it showed.** A member took its fuel back as soon as a cooperative settlement was in a block. A rollback dropped the settlement, and a peer closed on an old snapshot. The node had no fee, and was paid 0 of 400.

**Cause.** The ledger stopped listing a key's head at the tip. Only `--old-fuel` waited for that to be final.

**Fix.** The ledger lists a head for as long as a rollback could bring it back. `--old-fuel` asks about the tip, and waits as before. The ledger does not know a watchtower's key, so a plain amount can still empty that.

**Cost.** A key is free for another head, or for plain payments, 10 blocks later.

**Test.** `a_key_serves_its_head_until_the_settlement_is_final`.
