# Another firm's archive could date the payout of an agreed end

**Found by** a model reading the code, as a lead, which then reproduced on real processes.

**How it showed.** With `settled-ms.json` edited and no ledger given, a statement up to a date after the settlement left the payout out.

**Cause.** After a close, an archive's settlement already took the ledger or `--own-member`. An agreed end is signed by all, so it took neither, and the time came along with it. But nobody signs that.

**Fix.** The file counts only with `--own-member`. Otherwise the time is unknown, [as if the archive lacked it](a-payout-was-dated-by-the-last-snapshot.md).

**Cost.** A statement by date or in camt.053 that reaches an archive's settlement needs `--ledger` or `--own-member`, also after an agreed end.

**Test.** `only_ones_own_archive_is_believed_on_the_time_of_an_agreed_end`.
