# Catching up from an empty disk

## The problem

A member that loses its disk stops the head until it has the state again. On separate machines that took 13.6, 13.6 and
19.0 s, against a goal of 15. We guessed that the checkpoint, which is 140 MB, was most of it.

**It was the rounds**, at least on one machine. On a slow Zen 5 host, with 2 million entries and a wipe 36 s into the traffic, the checkpoint took
2.0 s and the rounds after it 5.1. Each reply went through four steps in turn: the peer read it, a worker checked its
certificates, the member decoded and ran it, and the log synced. Only then was the next asked for.

## Options

| Option | Result |
|---|---|
| One step at a time | 7.4 s until the head saved again |
| **Ask for the next reply as soon as one arrives; decode on the worker; run a reply while the next is checked** | 4.3 and 6.2 s; in the first, 1.7 for the checkpoint and 2.5 for the rounds |
| Several peers at once | Not built. One thread runs the rounds, and the pipeline already keeps it busy |
| More frequent checkpoints | Not built. Every member would pay for them all day, with the disk |

These are single runs. The protocol did not change, so old and new members serve each other.

Asking ahead trusts the round numbers of a reply that is not yet checked. A lie there only wastes a request, as a failed
check drops whatever was asked after it. At most three replies are in hand, and none is taken until the log has what the
member had appended when it took the one before.

## What it cost

The member's peak memory was 577 MiB, where its peers had 410 to 470. Replay crosses the round that freezes the next
checkpoint, and from there each changed record is kept twice until its piece is written. Replayed transfers earned no
pieces, and a checkpoint job held up the next fetch. Both are changed, and a job may now write 32 pieces with one sync. The
log's thread also takes a backlog 4 MiB at a time, rather than copying it whole.

One allocator arena was slower, and a shorter decay gave back only 25 MiB. Neither was kept.
