# Logging a round while its signatures are checked

## The problem

Between the last seal and a member's signature come two waits in a row: checking and executing (1.5 ms at the median,
for the slowest of 16 on one machine), and the sync (0.7 to 1.1 ms). The rules only ask that both are over before the
member signs. Running them side by side looked like the largest single gain left: we expected 1.2 ms at the median, and
2 ms at p99.

## Options

1. **Log the inputs first, and the results later.** Not built. It splits a round over two records, which changes the
   stored format, the index and recovery.
2. **Presume that the signatures are true.** An honest member never streams a false one. So decode, execute and log at
   once, while workers check, and sign when both are done. If a check fails, load the state again; loading checks every
   uncertified round, and stops before the one that presumed wrongly. The process then never presumes again. This needs
   no new format. It is in `8bba9e8` (`HW_PRESUME`), and `d51f619` removed it.
3. **Check, execute, log**, as before.

## Numbers

16 members on one Zen 4 machine, 20,000/s, 400,000 entries, four runs of 7 s each, taken in turn. p50 / p99 in ms.

| | | | | |
|---|---|---|---|---|
| Presume | 6.3 / 10.6 | 6.3 / 10.7 | 6.6 / 10.3 | 6.4 / 10.7 |
| Check first | 7.0 / 11.3 | 6.8 / 10.7 | 7.4 / 10.9 | 6.9 / 10.6 |

The first pair that we ran, before the other changes, gave 7.3 / 13.0 against 7.6 / 14.5, and looked like proof. A later
single run had checking first ahead, at 6.6 / 10.2. Single runs on this machine cannot tell settings a tenth apart.

Execution did get shorter, from 1.5 to 1.0 ms. But the next stage grew from 0.7 to 1.1, as it now waited for the checks.

## Decision

Check first. Presuming gains 0.6 ms at the median and 0.3 ms at p99, and less where a sync is fast. For that, the log
would hold rounds that nobody has checked, which an older release would trust and sign. One false signature from a liar
would also make every member load its state again. That is too little for a new way to lose money.
