# An old head advised a new id for an order of the next one

**Found by** a model tester, on real processes.

**How it showed.** An id from after the settlement was paid in the next head. The same command at the old head said "nothing was paid", and advised a new id. A `pay --csv --check` there also used up a file's ids.

**Cause.** [An earlier fix](a-freed-id-had-two-dates.md) treated `Refusal::Settled` as an ending. It means the opposite: this head cannot fail the id, as the next may pay it.

**Fix.** The command says that, and the run claims no such id. If its date is after the settlement, an earlier run's claim goes too. The date itself stays as it is.

**Cost.** To learn that an id has ended with its head, a user must give `--created-at`.

**Test.** `an_id_that_an_ended_head_never_paid_is_not_paid_in_the_next`.
