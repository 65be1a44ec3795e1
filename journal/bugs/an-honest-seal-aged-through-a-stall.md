# An honest member was named for a moment as a stall ended

**Found by** the simulator, in seed 2071000893.

**How it showed.** For a few milliseconds after a liar's stall, one honest member's status said that another owed a seal.

**Cause.** It had sealed one round more than that peer before the stall, and counted the debt from then. The peer rightly waited for the earlier rounds.

**Fix.** A seal is owed no earlier than from when the round before it has run.

**Test.** The mutant `age-a-seal-through-a-stall`.
