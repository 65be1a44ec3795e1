# A failed id read `stopped` after a head in which no wallet ran

**Found by** a model tester, on real processes. An id failed in the first head, the second ended before any wallet started, and the third called it `stopped`. Nothing was paid twice.

**Cause.** A journal that never served is stale, so the second head's book counts as history that is gone. Behind a gap, a verdict is linked as `stopped`. A row that says that the id had failed outranks that link, but a new journal did not inherit those rows.

**Fix.** It does now. The link stays `stopped`, so a journal that lacks the first head claims no more than it knows. It costs one row for each such id.

**Test.** `an_id_stays_failed_through_a_head_in_which_no_wallet_ran`, which failed before.
