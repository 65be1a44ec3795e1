# An inflated height got an honest member blamed

**Found by** the lead, a model, in a sweep of 5,000 attacks. It has not been shown on real processes.

**How it showed.** One of four members lied about the ledger's height. An honest member's status then said that another honest one owed it a seal. The run ended there, with no other promise broken.

**Cause.** A peer is not named for unsealed transfers while a round is open that was open when it streamed them. But a round counted as open only from the observer's own seal.
The peer had sealed the round 43 ms earlier, and streamed a transfer in between. The liar's seal then kept the round from running. That transfer was a second old 7 ms before the round counted as stopped, and the status was read just then.

**Fix.** A round is open from anyone's seal. A liar gains little by sealing early, as that excuses only debts that begin before those few rounds are saved.

**Wrong guess.** We tried to script it with a member that executes slowly. A member seals the next round when it has all of this one, and not when it has run it, so that took two links that are held for different times.

**Tests.** `a_peer_that_sealed_a_stuck_round_first_is_not_named_for_what_it_streams_next`, with a mutant, and seed 2091001303.
