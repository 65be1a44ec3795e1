# Lanes, not a leader

## The problem

Someone must put transfers in order. The usual answer is a leader who collects them and proposes a batch.
The known leader-based head, Hydra, reports 1,500 to 2,200 transfers/s with 3 members and one snapshot in
flight; we need ten to 250 times that with 16.

## Options

| | One-way delays to `saved` | Bytes that the busiest node sends, at 250,000/s of 330 bytes |
|---|---|---|
| A leader | 4: forward, propose, sign, hold | 15 copies of everything: 1,240 MB/s |
| A leader who only orders what members broadcast | 4: stream, cut, sign, hold | 15 copies of its own 30%: 370 MB/s |
| Lanes | 3: seal, sign, hold | the same 370 MB/s |

That table is arithmetic. We built lanes, and a variant in which one member starts every round, which has
the second row's delay. Between three sites 60 ms apart it took 126 ms at the median, against 105
([round-pacing.md](round-pacing.md)). We did not build the first row: no network that we can expect carries it.

## Why a leader buys nothing here

Leaders earn their keep by letting a quorum move on without the slowest. A head cannot: it needs every
signature. Since each member must speak in every round anyway, its word may as well close its own lane.
There is then no election, no view change, and nobody who can hold back a rival's transfers while saving
its own.

## What lanes cost

- **Every member sends a seal to every other**, 240 messages a round with 16 members, even when its lane is empty.
- **No one can drop a bad transfer before the round.** Two rival spends sent to different members are both
  in it. So execution skips what fails, instead of treating a round as valid or not, and the starting lane
  rotates so that no member always wins.
- **A restart must not seal a round twice.** Syncing before each seal would add a third sync to every save.
  Instead a member takes its sealed parts back from its peers, which is why it must hear from all of them.

## Two things that we added

- A header includes the hash of its round's inputs. Without that, a peer serving its log could change the
  account key of a deposit, leave every total the same, and poison the state of a member that is catching up.
- Seals that come straight from their author are not signature-checked; the link already proves the
  author. A seal is checked only when it is handed back. That saves 15 checks a round.
