# Resends of pending transfers locked others out

**Found by** a model tester, on real processes.

**How it showed.** In a stall, a client that sent the same transfers again and again left no room for other calls.

**Cause.** Each kept its seat until the outcome.

**Fix.** A seat is freed at `pending`. Still open: the member keeps each resend's ticket until the outcome, and counts it against `max_open_transfers`, although its caller has gone.

**Cost.** None.

**Tests.** `transfers_that_are_pending_leave_their_seats_to_others`.
