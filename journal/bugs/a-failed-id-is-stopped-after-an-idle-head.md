# A failed id reads `stopped` after a head in which no wallet ran

**Found by** a model tester, on real processes. An id failed in the first head, the second ended before any wallet started, and the third called it `stopped`. Nothing is paid twice.

**Cause.** A journal that never served is stale, so the second head's book counts as history that is gone. Behind a gap, a verdict is linked as `stopped`.

**Still open.** No fix was tried, for lack of time. The second head's archive avoids it. The engine could keep the verdict for an id whose failure the cache has, but that rule needs a sweep of the wallets' simulator.

**Test.** `an_id_stays_failed_through_a_head_in_which_no_wallet_ran`, which is expected to fail.
