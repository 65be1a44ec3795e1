# Deposits at once, and deposits without a proof

## Eight of nine deposits failed

Deposits from one address that started together all chose the same entry, and the ledger refused all but one.

| Option | Verdict |
|---|---|
| Choose an entry at random | It still collides, and always does if there is one entry. |
| A lock beside the key | It does nothing across machines or journals. |
| **Let the ledger decide, and draft again** | Chosen. The loser tries the entries that it has not lost yet, and then waits a block for the winner's change. |

A refused transaction is in no queue, so a new draft cannot deposit twice. The first version waited for the block before it looked whether the winner had its own id, and an existing test with blocks by hand hung. It looks first now.

A model tester then ran nine at once with different fees, as they get by themselves on a crowded ledger, and four failed. A higher bid is not refused: it replaces the queued one, whose command had stopped drafting.
That one was in a queue, so a rollback could still bring it back, and a new draft at once could deposit twice. It is now drafted again once it has expired and one of its inputs is spent.
Only the run that signed it does so. A later run cannot know whether the user has made the deposit by hand meanwhile, which would spend the same entry.

A deposit of the last free entry has no change, so a like one has the same id, and the ledger answers "already queued". The command took that to mean that it had lost, and failed. That was wrong in two ways.
If other deposits had taken the other entries, their change was a block away, so it now waits like any other loser. And the queued copy could be its own, if a gateway had passed it on and lost the answer:
the command then said that nothing was deposited, and the money was locked. It now asks the ledger whose tag the copy has.

## `credited` on a member's word

A token with `accounts` sees no certificate, and the command then said `credited` because the member did. Any member could get that by answering `forbidden`.
The first plan was to send the public part of the header as a proof. But the count of deposits is in its hidden part, and opening that would show other firms' withdrawals.
Failing would tell the user to try again for money that the head has. So the command succeeds with `absorbed`, which the ledger proves, and says what the member claims.

## Tests

Each test in `deposits.rs` failed before its fix.
