# A withdrawal's line named the wrong payee

**Found by** a model tester, on real processes. A withdrawal went to an account whose key had been replaced, so the main ledger paid its owner. The statement named the account.

**Cause.** A transfer does not show whose keys were replaced, and a statement read only transfers.

**Fix.** The next certificate lists each unpaid withdrawal as the ledger will pay it, and has a bit for each place of a list. `store/payees.rs` reads that for the command's statement and the wallet's.
A wallet used to drop all certificates of a batch but the last, and now also checks the first one after each withdrawal. That is its cost.

**Other options.** A proof of the payee's record needs the state of that moment, which no member keeps. Reading every earlier `Rekey` needs all history.

History keeps a certificate about every 20 ms, and a withdrawal stays unpaid for ten blocks, so that certificate nearly always has it. If not, the line names both addresses.

**Our regression.** A model tester of this fix got both addresses in most lines with `--own-member`. A node's excerpts leave out certificates, and now keep the first after any round that lists an unpaid withdrawal.

**Test.** `a_withdrawals_line_names_the_address_that_the_ledger_pays`, which failed before. No test has a replaced payee in a list or in the wallet's statement.
