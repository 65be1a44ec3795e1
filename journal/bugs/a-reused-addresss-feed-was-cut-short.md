# A reused address's feed listed only 16,384 entries

**Found by** a model tester, reading the code. It has not been shown on processes.

**Cause.** Payments to a reused address count only if a sweep took them along. The wallet kept 16,384 such entries, to bound what a thief could make it keep. A first fix only named the address in `left_out`.

**Fix.** It keeps them all. Sweeps exist only in rounds from before format 3, so nobody can add to them any more. Rows of their own in the cache would spare memory, but memos can be read again, and the cache cannot remove rows.

**Cost.** About 100 bytes of memory for each entry. A journal that 0.8.0 has cut short still says so in `left_out`, and must be made again.

**Test.** `every_entry_of_a_late_sweep_is_kept_and_an_older_releases_loss_is_known`.
