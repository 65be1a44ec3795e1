# A higher fee that was never agreed stopped withdrawals

**Found by** a model tester, on real processes.

**How it showed.** After an approval of a much higher dispute fee, even one taken back, no deposit or withdrawal got through.

**Cause.** The guard set all its fuel aside for that fee.

**Fix.** It makes no reserve that the key cannot afford, or whose approval is taken back.

**Cost.** None.

**Tests.** `an_approved_fee_that_the_keys_cannot_afford_stops_no_withdrawal` and `no_reserve_is_made_for_a_fee_whose_approval_is_taken_back`.
