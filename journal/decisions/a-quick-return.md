# A quick return from an empty disk

## The problem

A head stands still until a member that has lost its disk is back. With 10 million entries and 100,000 transfers a second, the goal is 8 s.
On sixteen machines of 8 cores it took 22.4 s: 6.3 to fetch the checkpoint, and 16 to load it and to fetch and run 2.9 million transfers. The member's cores were 60 to 80% idle throughout.

- It asked one peer for one reply at a time, and got 65 MB/s of a link that carries 200 to 300.
- One thread hashed each piece twice, tried to pack it, and wrote it in steps of 128 KiB.
- The thread that votes unpacked each reply of rounds, and ran each round in full. On one machine that thread was busy for 6.5 of the return's 10.4 s.
- Filling in history began between two replies, 5.6 s before the end, and shared the link.

A large checkpoint [rests](following-the-peak.md#checkpoints) before it is proposed, so the certified one is 2 to 4 million transfers old.

## The roofline

For 10 million entries and 3 million transfers, on 8 cores. The parts can overlap, but for the load.

| Part | Cost | s |
|---|---|---|
| The link | 420 MB of pieces and about 400 of packed rounds, at 250 MB/s | 3.3 |
| The disk | The pieces, and about 800 MB of log, at 1 GB/s | 1.2 |
| Loading the checkpoint | 30 to 50 ns an entry | 0.4 |
| The one thread that runs rounds | 0.45 µs a transfer as a start runs them, and about 2 in full | 1.4 |
| All other work | About 4 µs a transfer, on 7 cores | 1.7 |

## Options

| Option | Verdict |
|---|---|
| Take the peers' present state | [Unsafe](a-leaner-executor.md#a-wiped-member-cannot-take-the-present-state): no header covers the entries. |
| **Ask all peers at once** | Built. Each stretch is checked by itself, on any core. |
| Run each round in full, on a thread of its own | About 6 s of one thread, and 8 just before a checkpoint. Not built. |
| Keep the rounds as stand-ins, start the log after them, and load as a start does | History would lack just the rounds that clients are asking about, and they would be fetched twice. Not built. |
| Log peers' results unseen, and then load | A log has the reasons why transfers were skipped, clients are told those, and no header covers them. Not built. |
| **Have the source send its results, check them, and run the rounds as a start does** | Built. It adds 10 bytes a transfer. |
| Load pieces as they come | Not built. The next 128 MiB of rounds come during the load, so the link is not idle. |

**Results.** A header's record covers the debits with their positions. If as many transfers have debits as the header counts, that also proves which were applied, and the transfers' root need not be worked out.
A skipped transfer's reason is its own flaw, or that it lacks an input which this stretch or the one before has spent. Any other round runs in full: one with another reason, a forged transfer,
or a skipped one beside a transfer that takes no money. So a liar cannot make a batch fail, which would cost a load.

**Sources.** [One source at a time](choosing-sources.md) stays, for thin links, groups' followers, closes, and whatever the peers cannot give in stretches. The stretches begin after one reply that was full and prompt.
They start with two requests for two items. Each reply within 0.4 s adds a request, up to 24, and stretches double up to 2.7 MB. A request that a later one has overtaken by 0.4 s goes to another peer.
That earns its source a strike, as does a short reply or one that takes over a second, and only those with the fewest strikes are asked. So each liar costs about one wait for each hiccup of the best honest peer.

## Measurements

`scripts/return_trial.py` with 10 million entries and 60,000 transfers a second. All members and their clients shared **8 cores of a very busy Zen 5**, so the waits are rough. Each row is one run, and every audit was clean.

| Members, and transfers before the loss | Build | The checkpoint is stored, s | Recovered, s | The thread that votes, s | The one that runs batches, s |
|---|---|---|---|---|---|
| 3, and 2.8 million | Before | | 10.4 | 6.5 | |
| | Now | 0.8 | 5.2 | 1.3 | 1.3 |
| 4, and 3.4 million | Before | 2.7 | 16.4 | 5.6 | |
| | Now | 0.5 | 5.8 | 1.5 | 1.5 |

The machine's load average was 37 and 60 in the first pair, and 180 and 100 in the second. The checkpoint's column is the gain of the pieces alone. Fetching rounds from all peers and running them in batches were not timed apart.
No thread is busy for a third of the return any more. In all, the member took 11 to 13 s of processor time, where it took 13 to 18.

## What failed, and wrong guesses

- **Stretches from the first request on.** An existing test showed that a thin link then carries the first rounds three times: in two stretches that time out, and in the plain reply.
- **We expected the load to matter.** It is under a second.

## What it costs, and what is left

- While it returns, a member holds up to 128 MiB of unchecked replies and 16 checked stretches, besides two batches for the log.
- A group's leader gets its pieces this way, but not its rounds: it could be deposed during a batch. A follower gets neither. A group seldom makes the head wait for this.
- Wallets' links take no money, so in their traffic a round with any skipped transfer runs in full. That was not timed.
- The link is the largest part. Only a younger certified checkpoint, or rounds without their signatures, would shorten it.

## On a machine of its own

Four members with 10 million entries carried 100,000 a second on 32 Zen 3 cores with no AVX-512. In turns, 0.10.0 stopped for 16.3, 18.6 and 15.1 s, and `c06e3374` for 3.2, 3.7 and 3.4.
That driver [could understate a stop](sixteen-machines.md#the-stops). With the mended one, `74edf66e` stopped for 4.1, 3.9 and 3.8 s on another such machine. No audit found a violation.
This change was not timed alone there, and links on one machine are no limit.
