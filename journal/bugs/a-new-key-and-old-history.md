# A new key put every id in doubt

**Found by** a model tester, on real processes.

**How it showed.** With `keep_days`, a wallet whose journal was whole got a new key. It gave up its pending orders, needed `created_at` from then on, and posted a gap.

**Cause.** The new address's feed began in history that was gone, and `since` was not asked.

**Fix.** History from before `since` is stepped over, for a key that is added to a journal in use, and only as far as that journal had read.
Taking `since` from any journal was dropped. One that is left over from the last head would then let a new journal pay ids again. With no `since` nothing shows that the key is new.

**Test.** `a_new_key_needs_no_history_from_before_its_since`.
