# A withdrawal was final with no number

**Found by** the simulator, on seed 58,224.

**Cause.** The wallet had the ending from its own transfer, and read the number only after a change of key. The old address was not listed then, so the number was kept apart from the ending.

**Fix.** A number joins the ending that has the same transfer, whether or not its address is listed.

**Test.** `the_seeds_that_once_failed_keep_every_promise`.
