# A flipped bit made a watchtower forget what its kit still had

**Found by** a model tester, on real processes.

**How it showed.** With one bad bit in the newer slot of its vault, it took the older one, wrote that over its sound kit, and let a stale close stand.

**Cause.** A start read only the vault, and took any damage for a torn write.

**Fix.** A start takes the higher of the vault and the kit, and the kit alone if the vault cannot be read. So the kit is never lowered. A snapshot from the last second before the damage can still be in neither; the member gives it back at its next contact.

**Test.** `a_watchtower_with_a_damaged_vault_contests_with_its_kit`.
