# A withdrawal that waited for a place blamed the head

**Found by** a model tester, on real processes.

**How it showed.** With all places for withdrawals taken, `withdraw --id` timed out with "the head is not saving, or the history … cannot be read", while the head was saving.

**Cause.** `why_unpaid` in `src/commands/client/named.rs` had that one text for every delay but a bar. And a command kept the first reply to its request, so the delay was only what it had waited for at the start.

**Fix.** A command that gives up asks once more, and gives the same reason as the wallet service does. That goes for every command with an id. It costs nothing.

**Test.** `a_withdrawal_with_an_id_says_that_it_waits_for_a_place`.
