# An outage of the ledger's offers closed a healthy head

**Found by** a model tester, on real processes.

**How it showed.** A gateway passed views and refused offers for the stall limit. With no lease nobody held, all decided to close, and the close landed as soon as offers worked.

**Cause.** An outage was known only by a jump of the tip, and blocks with no lease used up the allowance for delays.

**Fix.** With no lease of its own a member decides on no close for a stall. Any return of the lease begins the grace, and blocks with no lease use none of the allowance. The block of each return counts, so a flapping gateway cannot keep a head open.
That made a special case needless, by which a blind next leader inherited the grace.

**Options and wrong guesses.** Starting the 13 s anew when the lease followed the jump by a block made the grace longer than promised.
The change also showed that a node which took the lead during an outage counted the whole outage as one block, since it had noted its leases only while leading.

**Cost.** A member that cannot get offers through closes no stalled head by itself. `close_held_by` has the new value `no_ledger`.

**Tests.** `unsure_closes`, with the mutants `close-with-no-lease`, `spare-only-a-jump` and `outages-use-the-allowance`.
