# `exit` gave up at a busy or lagging gateway

**Found by** a model tester, reading the code.

**How it showed.** A 429 at its start ended the command, though a window might be running. By the code, so did a gateway that was behind the kit.

**Cause.** It waited only for a ledger that was out of reach, or gave a status of 500 or more.

**Fix.** It waits out those answers too, and logs why. Another ledger at the URL is still an error.

**Cost.** None.

**Tests.** `an_exit_waits_out_a_gateway_that_limits_its_rate`. No test has the lagging gateway.
