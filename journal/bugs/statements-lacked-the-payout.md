# Statements lacked the payout, so a moved balance counted twice

**Found by** a model tester, on real processes. An account has one camt.053 id in every head. The old head closed on 100.00, and the next opened on 0 and credited `moved` 100.00.
A settled archive also refused any period that ended after its last snapshot, which is the very period that has the payout.

**Cause.** No round shows the payout, so no line did. And an archive was never taken to be complete.

**Fix.** The period that has the settlement ends with `paid_out`. It follows the closing balance, because that is the one which the members signed, and which `--verify` checks.
camt.053 has no place after a balance, so there it is an entry, and that period and all later ones close on 0. An archive that reaches its settlement is complete for all time.

**Cost:** in that one period, `closing` is no longer a table's last row.

**Tests:** `the_statement_of_the_settlement_ends_with_the_payout`, `a_settled_archive_gives_the_period_of_its_settlement`.
