# `exit` could close a head without `--yes`

**Found by** a model tester, reading the code.

**How it showed.** Started on a head that a peer had closed, it would send a `Close` of its own if a rollback erased that one.

**Cause.** `--yes` was checked only at the first look.

**Fix.** Without it the guard never closes. The command says so, and stays to contest the next close.

**Test.** `an_exit_that_may_not_close_leaves_the_head_open_if_a_rollback_erases_the_close`.
