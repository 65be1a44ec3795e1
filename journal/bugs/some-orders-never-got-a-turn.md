# Some orders never got a turn

**Found by** a model tester, on real processes.

**How it showed.** Plain withdrawals starved bulk ones, a busy wallet starved its partner, one gone offer made 4,000 captures take 16 s, and a new key waited 100 s among 200 accounts.

**Cause.** Two lines for one kind of place, a writer that never paused, one flag for all addresses, and one record in turn.

**Fix.** One line by arrival, a pause after each turn, doubt by address, and keyless accounts' records each time. Every third look for lapsed offers also asks another member.

**Options and wrong guesses.** A waiting writer could knock by a link in a side book, which costs a lone wallet nothing. But a limited token cannot write there. That was not built.

**Cost.** A wallet that is never idle pauses for 0.1 to 1 s after each 10 s, which will show in its slowest hundredth of payments. That was not measured.

**Test.** `crates/sim/src/wallets/tests/turns.rs`. Also `a_lapsed_reservation_is_taken_back_although_the_member_in_use_hides_it`.

A standby's nonce, which it needs before it serves customers, missed the pause too, because only a paying wallet stopped backing off. Now any does. That has no test of its own, and a first request can still wait for a whole turn.
