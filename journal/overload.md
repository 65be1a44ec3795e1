# Refusing under overload

## The problem

The first limit was a fixed queue of 50,000 transfers a member, sized to ride out a peer's pause. When members
were starved of processor time, throughput did not level off but fell: one run saved 9,971/s of 19,791
offered, at 45 µs a transfer, where others on the same crowded machine saved 19,000/s at 27.

We read two causes from the code, and did not separate them by measurement. A full queue is seconds long, so
clients resend, and every member checks each resend's signature only to skip it. And gaps between saves passed
500 ms, so every waiting transfer was searched for in history before it was answered `pending`.

## Options

- **A smaller fixed queue** refuses during a 2 s pause, which must lose nothing.
- **Refusing whenever the oldest transfer is old** refuses just as a pause ends, and then swings between a full and an empty queue.
- **A limit that follows throughput, used only in lasting overload.** After waits have stayed over 150 ms for 0.7 s
  *while the head is saving*, a member keeps as many open as it saved in the last 150 ms. If that leaves slack the
  waits shrink, the count rises, and so does the limit.

## Decision

The third. The first two were only reasoned about. Separately, a transfer with an unspent input cannot have been
saved, so it is no longer searched for. Current figures are in [docs/performance.md](../docs/performance.md).
