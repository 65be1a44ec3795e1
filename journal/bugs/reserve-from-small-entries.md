# Enough fuel in small entries never became a reserve

**Found by** a model tester, on real processes.

**How it showed.** Twenty entries of 7,000 were merged into 111,999 and four of 7,000, and stayed so. The head saved nothing.

**Cause.** The reserve was then 8,001 short, and was only ever refilled with whole entries of 40,000.

**Fix.** The last entry of a refill is what is missing, and at least one dispute fee. `needs_fuel` uses the same amounts.

**Test.** `fourteen_fees_become_a_reserve_in_entries_of_any_one_size`, for 35 sizes. The smallest found a second fault: with less than one dispute fee in a full view, nothing was merged, to save that fee.
