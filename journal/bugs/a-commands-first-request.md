# `--timeout` did not cover a command's first request

**Found by** a model tester: at a frozen member, `--timeout 2` took 32 s.

**Cause.** Calls outside the payment itself had only the client's own limit. **Fix.** Each has the command's, though at least 2 s.

That first cut short a read in a stall, whose answer names the member that is awaited, and a browser test caught it. [The status names that member now](pay-waited-on-a-dead-connection.md).

**Test.** `a_commands_time_out_covers_its_first_request`.
