# What a member took on trust from the ledger: its pace, its count of withdrawals, and nothing about the time

## A mined window outran the lease

[The earlier entry](../decisions/a-hurried-window.md) argued that no fix keeps `mine`, because a wait for every lease hung behind one of five hours. That lease was the mistake, not the wait.
Blocks by hand keep no pace, so a tip's age says nothing there. Such a lease now lasts 5 s from the query, and `mine` waits that long at most.

The ledger also held every window for any head's lease, and renewed leases for ever, so a wait for all blocks would never have ended. It now counts by head, and only views that show the head open.

| Option | Verdict |
|---|---|
| `mine` always waits | With blocks of 20 s the call would take 100 s, past its client's time-out. It returns with one block left instead. |
| Count from the tip's making, as members do | Wrong after a change from blocks by hand, where a member joins its last query to the new block time. The ledger counts from its answer. |
| Journal each head's lease | A write for each view. A start instead assumes that every head has one, for as long as the journal's times and settings allow. |

A restarted ledger gives no such lease before its next block, so its heads stall until somebody mines one. Giving it at once was tried, and taken back. A stale copy of the ledger,
started from an old journal, looks exactly like that restart, and it then renewed leases for ever. `a_stuck_endpoint_ends_the_lease_and_a_restart_does_not_renew_it` failed in 60 runs of 60.

The watchtower's word on a close, and the second kind of lease file that it needed, are deleted. `a_lease_ends_before_a_window_that_is_mined_while_the_watchtower_is_down` was expected to fail before.

## A withdrawal was called paid that went to a liar

This had been shown only in a model. `a_withdrawal_that_a_hidden_header_paid_to_another_is_not_taken_for_the_members_own` reproduced it in the simulator: the member raised the alarm, closed with its
own certificate, and the ledger took it, since count and total agreed. One of the guard's tests even expected that.

Ledger and member now make one test, `lists_as_paid`, against the certificate on the ledger. That alone was not enough: the API and the wallet asked the ledger only for a count, and would
still have said `paid`. They compare the entry too. The old rule stays for replaying old journals.

They first compared it with the member's best certificate. But if the hidden header has the higher number, and the liars show it, it is the best, and agrees with the ledger.
They now compare with the saved certificate as well. A wallet's member can lie about both, so [it goes by its book](../decisions/the-wallets-book.md#a-withdrawals-number-on-two-chains).

## Wrong clocks left a payment between two statements

No member can tell a clock that was set back from one that was put right, so [no rule on members' clocks](clock-word-binds-no-later-seal.md) could work. Snapshots now have the ledger's time.

| Question | Answer |
|---|---|
| Reckon from the query or from the answer? | From the answer, by the boot clock alone. That is never ahead, and a seal that is ahead cannot be taken back. The lease needs the opposite bound. |
| Seal with no time known? | Only in a round that a peer has begun. If all members restarted in an outage, a payment would otherwise get the last header's date, perhaps days old. At first I allowed no such seal, which needlessly kept the others from running the round. |
| Drop the members' words, as one honest seal now sets the time? | I meant to. But a replaced process that is cut off would call a period complete, and only its peers' words stop that. |
| After the ledger's own date was ahead? | At full speed it would stay ahead for ever, and standing still would put many payments at one instant. It runs at half speed. |
| Put the time into the block's hash? | No. Old journals replay to the same hashes, and nothing verifies a block by its hash. |

A second reading found two more ways for a wrong clock to move a payment into a closed period.

- The journal had the time of the last block, and views told later ones. With blocks by hand, a restart with the date set back took the ledger's time back by hours,
  and members then dropped their words as an earlier release's. A view now journals the time once that is 5 s old. Starting 5 s past the journal instead would let a loop of restarts run ahead.
- With no ledger time, a member sealed the earlier of its word and its own date. Beside a peer that sealed the time 0, a date that was set back broke its word. It now waits for the ledger in that case.
  A member that has lost its word with its disk, and has no ledger, may still be led into an early date if all its peers lie. Two scripts for that, with and without a watchtower, did not show it.

The first header of version 3 may fall, so that a head whose clocks had run ahead is not stuck there. Older headers keep their doubts, and
`a_first_stamp_that_is_a_day_behind_is_doubted` is still expected to fail for them: their bytes do not say which it was.

## Two smaller limits

**An owed header spent the reserve**, and the member then stopped signing. Keeping one fee of working fuel aside would stop deposits instead, and a lower threshold would weaken the reserve for all.
The guard now counts that payment's change as the entry that it replaced. It knows this in memory only, so the key must be paid before the next restart, as its alarm asks.

**A huge block passed the page limit.** A page may now end inside a block, and the client joins the parts. The limit of 1 GiB went with it.
