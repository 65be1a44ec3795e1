# Any true certificate passed as an archive's settlement

**Found by** a model tester, on real processes.

**How it showed.** With an early certificate as `settlement.json`, a statement of an open head closed on 5 for a true 5,005, and booked a payout, even with `--ledger`.

**Cause.** Only the file's signatures were checked. The ledger was asked only for a missing time.

**Fix.** A ledger that is given must show the same header as settled, and its time counts in place of the archive's. So such a statement now fails while that ledger is down.

**Still open with no ledger.** After a close, a true archive and a forged one look the same offline: each ends with an ordinary certificate. The fix left to try is to refuse the payout there unless all agreed to the end, as at a member. That was not tried. It would make honest archives of closed heads depend on the ledger, so it needs a way to say that an archive is one's own.

**Tests.** `an_archives_settlement_must_be_the_ledgers`, seen to fail. `an_archives_false_settlement_books_no_payout_with_no_ledger` is expected to fail.
