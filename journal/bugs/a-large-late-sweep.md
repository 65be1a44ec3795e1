# A reused address's feed left entries out in silence

**Found by** a model tester, reading the code. It was not reproduced on real processes.

**Cause.** A wallet keeps 16,384 entries of a late sweep, as a thief could write any number. Payments beyond those were left out.

**Fix.** The feed then names the address in `left_out`, and the webhook logs it. The payments themselves must be credited from a statement.

**Cost.** None.

**Test.** `a_sweep_of_more_entries_than_are_kept_is_known_to_be_cut_short`.
