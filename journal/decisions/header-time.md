# Time in headers

## The problem

A header's time was the median clock, and never fell. We ran a devnet under `libfaketime`, paid 1, moved all clocks a year ahead,
paid 2, moved them back, and paid 3. Version 0.4.0's statement up to the present listed the first payment alone, with no error,
and every header for the next year would have had the same time. The same run now lists all three, and names the doubtful snapshot.

## The rule

All but the last were only reasoned.

| Option | Verdict |
|---|---|
| Never fall, and limit each step forward | An idle head makes no rounds, so a true step can have any size. |
| Limit a step by the ledger's height | The manifest has no block time, and a ledger may pause. |
| The lowest clock, not the median | One slow or lying member stops time, and all clocks share one time server anyway. |
| The plain median | It recovers, but liars could make it wobble between two honest clocks, and nothing could search by time. |
| **Fall only by over 60 s, and record the fall** | Chosen. |

Each header carries the last fall's number, so a reader finds all sorted stretches with one header for each fall. It also
carries the highest earlier time. A wallet that asks "can this order have been paid before that header?" needs a time that never
falls. After clocks have run ahead, that answer errs on the safe side until the date comes.

## Statements

A fall does not say which side was wrong. We tried three ways on paper to pick one boundary for a date:

- *Believe the later clock.* One round stamped 1970 then moves the start of every earlier period past its payments.
- *Misplace the fewest snapshots.* A version 1 head that was stuck for weeks outvotes the first day after its upgrade.
- *Take the widest boundary on each side.* One round stamped a year ahead adds itself, and all after it, to every period of that year.

So a period does not pick. Each fall gives two sets of doubtful snapshots, each with the times between which it would lie if it
were the wrong one. Those intervals are narrow, so only periods next to a fault grow. The month that a wrong stamp names is the
exception: it reaches back to that stamp, and says so.

Version 1 never falls, and once the false date has passed its times look sound. Our first idea was to look for equal times in a
row, which misses clocks that stayed ahead for several rounds. The ledger's height is a second clock: time that leapt while the
height did not is doubtful. Comparing only the two snapshots around the boundary failed the test that tries every period against
every fault, when the boundary fell inside the wrong stretch. It now looks back 1, 2, 4 and more snapshots.

Not detected: clocks that were behind in version 1, where time just stood still; a head's very first stamp, unless it is still in
the future or time fell past it; and version 1 clocks that stayed ahead for longer than they were ahead by.
