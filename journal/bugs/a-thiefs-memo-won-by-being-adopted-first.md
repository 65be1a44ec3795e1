# A thief's memo won by being adopted first

**Found by** the wallets' simulator, seed 51955429. A `cancelled` id read `failed` at a wallet that had to read all again.

**Cause.** An older wallet had cancelled the id with a memo. A thief later wrote a memo that failed it, at a former address. The sweep away from there was gone, so both memos looked timely.
Unpaid memos went by the order of their adoptions, and the thief had adopted that address before the wallet's first start.

**Fix.** An unpaid memo at an address whose sweep may be gone gives way to an older, timely memo at one of the firm's addresses.

**Not chosen.** Ordering all memos by snapshot would let a thief overturn an ending with an old memo at an address of its own.

**A slip in that fix,** found by a model, reading it. The memo that gave way was forgotten. If the older one was a thief's payment at a former address, nothing then put that in doubt, and it was told in place of `stopped`.
The memo now stays among the rivals. The test is `a_payment_at_a_former_address_stays_in_doubt_when_a_later_cancellation_gives_way_to_it`.

**Cost.** None. An ending that is confirmed stays.

**Test.** `a_cancellation_stands_against_a_later_memo_that_its_thief_has_adopted_first`, which fails without the rule.
