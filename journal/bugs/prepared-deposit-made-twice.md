# A prepared deposit was made beside another with its id

**Found by** a model tester, on real processes. A model tester's lead also named `--prepare --resume`.

**How it showed.** A file was prepared and held up, and the id was then deposited with another journal, from another entry. Preparing it again said that sending adds nothing, and `send` deposited twice.
With no id, `--prepare --resume` wrote a new deposit. And a frozen ledger held each deposit command for 30 s, whatever `--timeout` said.

**Cause.** A journal's live transfer was believed without asking the ledger for the id, and `send` never asked. `--prepare` opened no journal without an id. The deadline began after the first calls.

**Fix.** No transfer that the ledger lacks is offered while it has a live one with the same tag: not by `deposit`, by `send`, or again after a rollback. A journal's transfer comes first only if the ledger has it.
`--prepare --resume` fails, and the first calls keep `--timeout`, or 5 s if that is less.

Two runs at once needed [a rule of the ledger](one-deposit-id-from-two-journals.md).

**Tests.** `a_prepared_deposit_adds_nothing_once_another_journal_has_used_its_id`, `resuming_prepares_no_new_deposit`, and `a_frozen_ledger_is_held_to_a_deposits_timeout`.
