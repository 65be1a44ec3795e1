# Records that are never short in silence

## Statements

A member that was catching up gave a closing balance without two of three saved payments, and the status 0. The command took the member's newest
snapshot first, and asked whether it was current later, by when it was. With no `--to` it did not ask.

Now one passage of the read barrier gives both the newest snapshot and the time up to which that is all. It is needed only if the member's own
snapshots do not reach the period's end, so old periods still work in a stall or a close. A warning was rejected, as scripts read only the status.
`archive save` had the same flaw. It now takes what there is and then fails, since a closing head is when an archive is wanted most.

A round can be stamped before a period's end and saved after it. So a period that has only just ended waits 1.5 s, by when such a round is saved or shows as a stall.

## Payment ids

History has only hashes of ids, so a standby that took over knew none of its partner's. Putting the text into the head was rejected: it does not fit a
reference, and every member could read it. Each wallet now finds the unnamed ids in its own list, and asks its partner for those snapshots.
Starting from its own list means that the paying wallet, which has none, asks nothing.

What a partner paid in its last second can still be missing until it returns, as can all ids after a lost journal. Failing would block those
statements for good, so each such line has `?`.

## The webhook

Cursors were kept by account name, so a new key under an old name started at the old key's cursor. They are now kept by address, also between partners.

The old file does not say which address a name had. Posting everything again would be safe, but holds new payments behind the whole past. So
addresses that the journal already knew go on from the earliest old cursor, which is right however the names were moved among them. What 0.5.0
has skipped stays skipped, unless the file is deleted.

Money can also reach the old address between the wallet's stop and the sweep. It is posted when the sweep is met in the new address's feed. Following the
old address for good was rejected: a thief with its key could pay in, be credited, and take the money back.
