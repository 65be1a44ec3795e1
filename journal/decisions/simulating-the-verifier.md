# Simulating the verifier

## The problem

The wallets' simulator answered the engine's questions by hand, from the head's true state. So it gave what the engine expected, and never ran the code that picks a member, pages through history, or dates a gap. Testers found bugs there that no number of seeds could have.

## Options

| Option | Verdict |
|---|---|
| Run the whole service over a simulated network. | Not built. It needs real certificates and holds for each question. By our estimate that makes a seed ten times slower, and threads and clocks would spoil replays. |
| A state machine for each question. | Not built. Paging is a few nested loops, which would become hard to read. |
| Async functions over a trait, which the simulator polls once. | Chosen. The code keeps its shape, and needs no runtime. |

## Where the line is

`headwater-inquiry` has the rules. Its traits separate what all members have signed (`Proofs`) from what one merely says (`Sayings`). The service implements them with HTTP, signatures and time-outs. The simulator implements them with the head's real rounds, and a liar that may do all that signatures allow: show old snapshots, leave out rounds, show a certified round that is never saved, claim gaps and settlements, and invent or hide entries and offers.

Still outside the simulator are the checks of signatures and manifests, the caches of rounds, fetching ahead, and the choice of the member in use.

## What it found

In its first 8,000 seeds it found [a pruned archive that made a book look empty](../bugs/a-pruned-archive-made-a-book-look-empty.md).

The imitation had dated a gap by the last header that is gone. A wallet has only the first that is kept, so several stories needed a round after their gap. It also means that history which turns up within the same millisecond goes unnoticed, and its ids stay in doubt.

A wrong guess: we first had a member say `pruned` when the link *before* a page is gone. A real one looks for the link after it. Wallets then hung in 3% of seeds, through no fault of theirs.

Each seed now draws other numbers, so seeds that once failed no longer tell their old stories.
