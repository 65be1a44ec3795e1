# `--timeout` did not cover a command's first request

**Found by** a model tester: at a frozen member, `--timeout 2` took 32 s.

**Cause.** Calls outside the payment itself had only the client's own limit. **Fix.** Each has the command's, though at least 2 s.

**Test.** `a_commands_time_out_covers_its_first_request`.
