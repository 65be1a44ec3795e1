# An inflated height got an honest member blamed

**Open.** No fix was tried.

**Found by** the lead, a model, in the last sweep of 5,000 attacks. It has not been shown on real processes.

**How it showed.** One of four members lied about the ledger's height. An honest member's status then said that another honest one owed it a seal. The run ended there, with no other promise broken.

**Cause.** Not traced.

**Test.** `an_inflated_height_gets_no_honest_member_blamed` runs seed 2091001303, and is expected to fail.
