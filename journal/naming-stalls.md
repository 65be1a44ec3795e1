# Naming whoever stops the head

## The problem

A member knew of a stall only through its own unanswered transfers, and its list of whom it waited for covered seals,
signatures and holds. A review found four ways round that, each of which left status at `saving` or named the wrong member:

| A peer | Effect |
|---|---|
| Streamed 100,000 empty transfers, and sealed none | They counted toward a limit on all lanes, so every member refused every client. |
| Never proposed a deposit or a checkpoint | Deposits stopped, and later all transfers. |
| Kept its signature from one member | That member could not hold, and everyone else blamed it. |
| Sealed its chunks into an old round | They left every limit, while their checks queued without bound: over 1 GB in the test. |

## Decisions

All were reasoned, and each has a scripted world in `crates/sim/tests/sim/stalls.rs`.

- **No limit is shared between lanes.** Each lane may have 6 MiB streamed, and its sender keeps the rest back. The old bound was
  96 MiB a lane, and relied on the shared limit to keep honest members far below it.
- **Tails and proposals are debts, though rounds go on without them.** The head may then be `stalled` while it saves. We chose
  that over a third condition, because both end in a close, and an operator must act the same way.
- **A height that lags by over 10 blocks is a debt,** also with no ledger event waiting, or one member could stop all expiry unnoticed.
  Seals are compared within one round, as an idle head's are all old. The creditor starts a round for each block: a debtor that has
  restarted does not know of its debt, and an idle head would close on it. Refusing to sign such a round would stop a liar's
  own late transfers too, but the round could never be replaced, so an honest member's slow ledger URL would end the head.
- **A debt is counted only at first hand.** We first meant to replace a member's name by the one that it says it waits for, which
  gives one culprit. But a liar would then name an honest member and drop off the list. So a peer's word only adds names, and starts no close.
- **Certificates are passed on**, after 0.2 s. Passing on seals would clear the last case in which an honest member is named
  beside the liar, but a seal is not durable when it leaves, and a group's deposed leader can make a second one.

## The read barrier

A process that has been replaced must not answer reads. It used to ask one peer, which may be the liar.

A node that hears one pong and one silence cannot tell "a peer is down" from "the honest peer has moved on to my successor".
So no rule keeps reads going through a peer's outage *and* is safe, unless something on the member's own side can vouch.
We chose the right answer: all peers must answer, or the member's watchtower or group. A lone node with no watchtower
therefore fails balance reads while any peer is silent, where it used to fail only once a round was left unsaved. Two
process tests relied on the old behaviour, and now stall the head by other means.
