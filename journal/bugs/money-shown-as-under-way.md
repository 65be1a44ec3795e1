# Final withdrawals and refunded deposits were shown as under way

**Found by** a model tester, in a browser.

**Cause.** Status went by the best certificate, which learns of neither in a stall or a close.

**Fix.** It takes off what the ledger's final events have paid, and deposits that can no longer come in.

**Test.** `crates/sim/tests/sim/reporting.rs`.
