# How long a group waits for a silent leader

## The problem

A frozen or cut-off leader must be replaced within 500 ms, of which the new leader's links and recovery take 50 to 250. But a
leader that is only busy must not be replaced: a new one dials every peer, and every client resends.

A killed process needs no time-out. Its links close, and a follower stands at once.

## Options

Sixteen groups, so 48 nodes, shared one virtual machine with 32 cores and one disk. It was a slow one: lone members took 25 to
34 ms at the median there, and groups saved about 24,000 transfers/s at most. Each cell is one run's elections after the first.

| Silence; heartbeat | 100,000/s offered for 6 s, 400,000 entries | 20,000/s for 10 s, 2 million entries |
|---|---|---|
| 100 ms; 25 | 0, 2,309, 0 | |
| **200 ms; 50** | 0, 0, 0 | 531, 0, 348 |
| 400 ms; 100 | 0, 0, 0 | |

400 ms leaves too little of the 500. In the simulator, 200 ms gives waits under 300 ms for a pause or a power loss, and under
50 ms for a kill.

## What we got wrong

We expected a time-out that is too short to cost a few elections. **It costs all of them.** Once a few leaders were late, their
successors' handshakes and the resends starved the rest. In the three runs with hundreds of elections the head saved 2,000 to
8,000 transfers/s, and had not recovered when the run ended. No fixed value is safe on a machine that is starved enough.

So the wait now grows. An election within 4 s of the last doubles it, up to 1.6 s, and it returns to 200 ms after a minute with
one leader. A single fault still costs 200 ms, and a closed link nothing. The table is from before that change.

It damps a storm, and does not end it. With 48 nodes on four cores for 130 s, a build from before held 1,044 elections and never finished
loading its entries. With the change there were 137, and the head loaded and saved about 2,400 transfers/s. That is one run of each.

A node that wakes 20 ms late also first reads what has arrived, before it judges its leader. Heartbeats from a thread of their own
were not built: they would keep in office a leader whose main thread is stuck.

The storms' runs had broken audit rules, and their text was not kept. So we made one more, after the change: 48 nodes on eight shared
cores, 20,000/s and three kills. The head fell to about 300 transfers/s and stayed there. All that the audit listed follows from that: rival
pairs with no winner yet, `pending` with no outcome by the end, and pages that could not be read. No answer that it listed was wrong.
