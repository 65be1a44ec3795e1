# One read error ended a watchtower at its start

**Found by** a model tester, on real processes, by failing each read of a start in turn.

**How it showed.** One `EIO` on opening the data folder, or the old file `certificates`, made the watchtower exit, so nobody guarded. One on `lease` left a needless `lease.kept-1`.

**Cause.** Reading the vault could already fail and be tried again, but taking the locks could not. And a lease that could not be read once counted as someone else's file.

**Fix.** A read error puts the locks off. The watchtower guards with what it can read, and opens its vault, and so vouches for anything, only once it has them. A folder that is seen to be in use is still refused.
A few tries at the start would have been shorter, but a lasting error would still have ended it. A lease is read again before it is set aside.

**Cost.** A second watchtower on one folder that meets such an error keeps running, though with no vault.

**Test.** `a_read_error_at_the_start_puts_off_the_lock_and_the_vault`.
