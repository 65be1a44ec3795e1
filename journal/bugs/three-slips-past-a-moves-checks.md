# Three slips got past a move's checks

**Found by** model testers, reading the code.

| Slip | Cause | Fix | Test |
|---|---|---|---|
| An empty account moved to a second head, paid ids there, and could then move from the first head to a third, which knew none of them. | A head that got no deposit counted as never reached, and an empty account needs none. | Only an account that had money can pass over a head. Any other goes on from that head's data. | `an_empty_account_does_not_go_past_the_head_that_it_has_moved_to` |
| With no archive, and the first key still in the file, `init --after` let a replaced key spend again. | It took the file's key for the last one. | A wallet notes its accounts' last keys at the settlement. With neither that nor an archive, the owner must choose the key in the new head. | `a_replaced_key_does_not_come_back_for_want_of_an_archive` |
| `init --after` followed a head that its ledger lacks, with only a warning. Wallets in both heads could then pay one id. | That head may be open on another ledger. | It needs `--other-ledger`. | `a_journal_from_another_ledger_keeps_its_ids_and_doubts_the_rest` |

**Cost.** After a journal that 0.8.0 ran last, `init --after` needs an archive, a `rekey`, or one start of the new wallet on that journal.

**A lead that was left as it is.** If a head ends in mid-move, the next move infers from the carrier's balance whether it had paid anything back. A stranger who refills the carrier with exactly what it had paid makes those balances move again. The stranger's gift pays for all of that, as if it had been paid to those addresses, so the firm and its customers lose nothing. Going by the carrier's book does not work, as a command begins that before it pays. This is from reading only.
