# An init that failed early left no trace

**Found by** a model tester, on real processes.

**How it showed.** `wallet init --after-head` failed, as the payout was not final or the ledger was away. `wallet serve --first` then started with no date, and paid an id of the old head again.

**Cause.** The file that makes `--first` refuse was written with the journal, after those checks.

**Fix.** It is written before the command asks anybody.

**Cost.** Whoever gives `--after-head` by mistake for a first wallet must delete the journal's folder. The refusal says so.

**Test.** `a_resend_pays_nothing_again_whatever_became_of_it_and_whichever_journal_is_lost`.
