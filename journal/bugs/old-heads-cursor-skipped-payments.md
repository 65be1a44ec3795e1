# An ended head's cursor skipped payments in the next

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** A shop kept its cursor when its URL went on to the next head. The feed gave empty pages with `caught_up: true` until that head reached the old number. Up to 41 payments of 100 were never listed.

**Cause.** A cursor named no head, and one from the future was taken for another member's.

| Option | Verdict |
|---|---|
| Refuse a cursor past the barrier | Misses a reader who comes back late. Kept for the cursors of 0.6.0, which have nothing else |
| Add the head's id to the text | Breaks the documented form, and readers that order cursors by their two numbers |
| **Put 21 bits of the head's id above the position** | Chosen. The form and the order stay. They sit [above bit 64](old-nodes-skipped-with-new-cursors.md) |

Two heads have the same mark once in two million. A bare snapshot number is the caller's own choice, and is taken as before.

**Test.** `another_heads_cursor_is_refused_whether_it_is_ahead_or_behind`.
