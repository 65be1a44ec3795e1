# Resends of pending transfers locked others out

**Found by** a model tester, on real processes.

**How it showed.** In a stall, a client that sent the same transfers again and again left no room for other calls.

**Cause.** Each kept its seat until the outcome.

**Fix.** A seat is freed at `pending`.

**Cost.** None.

**Tests.** `transfers_that_are_pending_leave_their_seats_to_others`.

**A second fix.** Resends still counted against `max_open_transfers` after their callers had gone, so enough of them filled the member. Once 4,096 wait, a resend of a `pending` transfer now takes the place of that transfer's oldest resend, which is answered `unknown`. A first copy always stays. Ending each ticket with its caller would need a new message through a group. The mutant is `keep-every-resend`.
