# A left-out firm's archive paid the stayers out

**Found by** a model tester. With `--own-member` and no ledger, a statement from that archive ended with `paid_out` for a stayer, who had been paid nothing.

**Cause.** The archive recorded the stay as a settlement, and did not say who had gone on.

**Fix.** `archive save` writes `stayers.json`. A statement with no ledger goes by it, and refuses a stayer as it does with one.

**Still open.** A node does not write that file to its object store, so a statement from there has the same mistake.

**Cost.** One small file.

**Test.** `the_lost_firms_books_end_with_its_payout_and_its_receipts_need_no_new_manifest`.
