# A watchtower took a damaged slot for a torn one

**Found by** a model tester, reading the code.

**How it showed.** After one flipped bit in the vault's newer slot, a restarted watchtower went by the older, and said that it was ready. With its node away, it would have contested with a snapshot below the last that was saved.

**Cause.** A write that a power cut has torn was never acknowledged, so it is dropped. Damage to an acknowledged one looks the same.

**Fix.** Each slot has a copy, written under the same sync. Either will do. The copies follow the two slots that 0.8.0 reads.

**Cost.** A second write of the same bytes before each sync, which every signature of a node with a watchtower waits for. It was not timed.

**Test.** `a_flipped_bit_loses_nothing_that_was_acknowledged`, which fails with one copy.
