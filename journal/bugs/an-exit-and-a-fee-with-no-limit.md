# An exit and a fee with no limit

**Found by** a model reviewer, by reading.

**How it showed.** `exit --yes` closed on any old kit, with only a warning, and lost the payments after it. `ledger pay 9 --fee 70000` burned 70,000, and `deposit` did the like.

**Cause.** `--least-snapshot` was 0 by default, although a node that may be behind demands it. A fee that was given was never compared with anything.

**Fix.** `exit` closes only with both options. It still contests and settles with neither, as that can lose nothing. A fee may be at most the amount, or twice what the last block needed, so a small payment can still pass a flood.

**Cost.** A script that runs `exit --yes` must name a snapshot, or 0.

**Tests.** `an_exit_fails_if_it_knows_that_the_head_settled_too_low`, `an_id_is_paid_once_by_runs_at_once_and_later` and `a_deposit_is_signed_offline_and_made_once_for_its_id`.
