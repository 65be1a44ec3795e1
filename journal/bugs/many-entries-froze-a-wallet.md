# Many entries froze a wallet

**Found by** a model tester, on real processes.

**How it showed.** With 4 million entries one payment held up all accounts for 36 s. An account that was paid quickly never paid.

**Cause.** The engine sorted a whole listing and signed every merge in one step, and then took its own delay for a stuck transfer. A payment waited for a listing whose end ran away.

**Fix.** The shell sorts. A listing ends once it covers the orders, or is worth the balance at its start. Merges wait while 65,536 entries of a pocket are on their way.

**Options and wrong guesses.** Ending a listing at a count of entries could miss money that its owner had just moved to a new entry.

**Cost.** A listing of over one page also reads the balance, and its first page twice.

**Test.** `very_many_entries_are_merged_a_part_at_a_time`. The simulator's members end listings early too.
