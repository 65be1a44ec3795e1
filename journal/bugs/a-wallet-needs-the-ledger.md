# With no `ledger`, orders stayed pending for ever

**Found by** the checker, whose wallets were then given the setting. After a close that not all agreed to, only the main ledger can show that the head has settled.

**Fix.** The service refuses a file with no `ledger`, so the checker's wallets are now like all others. It starts and pays while the ledger is down.
Reading the code, a model tester saw that a dead ledger also held back what a certificate shows of withdrawals. It no longer does.

**Cost.** A file without the line needs it before the upgrade.

**Tests.** `a_wallet_needs_the_ledger_in_its_file`, and `a_dead_ledger_hides_no_withdrawal_that_a_certificate_shows_paid`.
