# A group approved although two nodes lacked the new fuel key

**Found by** a model tester, on real processes.

**How it showed.** They halted at the turn.

**Cause.** The leader asked its mates only for their head keys.

**Fix.** Mates list each head key with its fuel key.

**Cost.** A mate that runs 0.8.0 must be upgraded first.

**Tests.** `a_group_replaces_its_keys`.
