# An expired order waited for its batch

**Found by** a model tester, reading the code. A `whole` batch waits for its latest `created_at`, up to 60 s. An order of it that was past its `valid_until` read `pending` all that time. It was never paid late.

**Cause.** One line, `Early`, held both the orders that await their own date and those that await their batch's. Nothing is linked for an order in that line, but only its own date has to bar an ending.

**Fix.** Once its own date has come, an order moves to the line `Batch`, where it can expire but not be paid.

**Options.** Letting an order that seems expired leave its batch's wait was not built: a member that lies about the height could have it paid ahead of the rest.

**Cost.** An order that is dated ahead changes lines once more. No format changes.

**Test.** `an_order_expires_while_its_batch_waits_for_a_later_date`, in the simulator. Its mutant restores the wait, and fails.
