# A webhook stopped, or crawled, in silence

**Found by** two model testers. After 3 s of 413s from a gateway, a webhook posted one payment at a time until its restart. After a change of key it posted nothing, with `webhook_errors` empty.
A third fell thousands of payments behind a slow receiver, and no metric showed it.

**Causes.** A 413 set a limit that nothing raised. Only a failed call was noted as an error, and not the pauses between calls.

## The size of a batch

| Option | Against a lasting limit | Verdict |
|---|---|---|
| Raise the limit on SIGHUP | No cost | An operator must notice first. |
| Grow by a quarter after each post, as after a time-out | About every fourth post is refused | The receiver's log fills with errors. |
| The same, after a rest of 10 s | At most 8 of 6,000 posts are refused in the unit test's minute | Chosen. The separate limit is gone. |

The other thing that a wallet lowers after a fault, the size of a split, already doubled again.

## What the status shows

- The reason for a pause is worked out from the wallet's standing when the status is asked, so it cannot be stale. A read that would take too long and a former address that is left out were only logged, and now show too.
- A webhook's lag is one time, before which all is posted. Counting unposted payments would need a read of the whole backlog. The time stands still when the feed cannot be read, so a stop with a cause that nobody has thought of still shows.
- A feed's lag goes by readers' last requests. Remembering readers for good would make one look by hand an alarm for ever, so they are forgotten after 150 s, and a reader that has died is not seen.
- The histogram of waits leaves withdrawals out. They queue for the head's 64 places by design, and would hide slow payments.

**Tests.** `wallet::progress`, those of `webhook/batch_size.rs`, and the alerts' in promtool.
