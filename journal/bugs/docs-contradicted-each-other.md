# The docs contradicted each other in eight places

**Found by** a model reader, who listed the promises without sight of the code.

| What disagreed | Settled by |
|---|---|
| Whether a command keeps an id from other accounts with any journal | [No code can](what-a-payer-cannot-know.md), so the promise names the shared journal |
| Whether the webhook skips payments after a change of key | The code now keeps the stronger promise: an account has one feed |
| What clocks decide | The promises list each use. None but the lease bears on money |
| Whether a receipt shows change, or others' totals | What is signed cannot be changed, so the manual names the old receipts that do |
| Whether an id gives a verdict, and cursors are the same for all | The API's page names the exception for a limited token, which exists to stop a leak |
| Whether `history_mib` is a hard limit, and where `keep_days` deletes | A hard limit would need refusals or a loss, so the setting's row says when the log outgrows it |
| Whether an upgrade goes one node at a time | The runbook says when it cannot |
| Whether a watchtower has `/healthz` | It had none, and its supervisor took a 404 for health. It has one now |

**Test.** `a_watchtower_that_is_not_ready_is_still_healthy_to_its_supervisor`.
