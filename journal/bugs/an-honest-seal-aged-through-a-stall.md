# An honest member was named for a moment as a stall ended

**Found by** the simulator, in seed 2071000893.

**How it showed.** For a few milliseconds after a liar's stall, one honest member's status said that another owed a seal.

**Cause.** It had sealed one round more than that peer before the stall, and counted the debt from then. The peer rightly waited for the earlier rounds.

**Fix.** A seal is owed no earlier than from when the round before it has run.

Seed 2071003673 then showed the other half: in that moment the status still said `stalled`, and no longer named the liar. It now keeps that name for up to a second, while the stall's rounds are saved.

**Tests.** The mutants `age-a-seal-through-a-stall` and `forget-a-stalls-name`.
