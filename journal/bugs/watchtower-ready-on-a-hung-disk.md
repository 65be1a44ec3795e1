# A watchtower on a hung disk said that it was ready

**Found by** a model tester, reading the code.

**How it showed.** `/readyz` would stay 200 while no contact got a reply.

**Cause.** Only a write that had failed was an obstacle.

**Fix.** So is one that has taken 5 s.

**Test.** `a_write_that_does_not_end_is_an_obstacle`, which sets the time at which a write began. No disk hangs in it.
