# Any true certificate passed as an archive's settlement

**Found by** a model tester, on real processes.

**How it showed.** With an early certificate as `settlement.json`, a statement of an open head closed on 5 for a true 5,005, and booked a payout, even with `--ledger`.

**Cause.** Only the file's signatures were checked. The ledger was asked only for a missing time.

**Fix.** A ledger that is given must show the same header as settled, and its time counts in place of the archive's. So such a statement now fails while that ledger is down.

With no ledger, a true archive of a closed head and a forged one look the same. So a statement that reaches the payout is refused, as at a member, unless all agreed to the end or `--own-member` says that the archive is the firm's own. Offline statements of a closed head now need that flag.

**Tests.** `an_archives_settlement_must_be_the_ledgers` and `an_archives_false_settlement_books_no_payout_with_no_ledger`, both seen to fail.
