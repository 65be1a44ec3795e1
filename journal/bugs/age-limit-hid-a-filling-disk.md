# With `keep_days`, a filling disk raised no alert

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** After a quiet spell longer than the limit, traffic rose, history filled the disk, and the member halted. `disk_full_in_days` was absent throughout.

**Cause.** History was taken to have stopped growing once it was as old as the limit. That holds only at a steady rate, and not on a new disk, whose files are all young.

**Fix.** The forecast is withheld only if the disk lasts until its oldest file goes, and the present rate's worth of history fits. The rate is taken over an eighth of the limit, if that is under a day:
over the whole limit it would only forecast what is held. The first try still warned in only 8 scrapes of 47, as a part begun before the quiet spell diluted the rate.

**Test.** `an_age_limit_hides_a_filling_disk_only_if_that_much_history_fits`.
