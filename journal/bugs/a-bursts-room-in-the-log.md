# A burst's room in the log

The simulator's soak wants each lap's peak of log and checkpoints within 5/4 of the first lap's. One chain of 100 transfers took it from 82,206 bytes to 112,627.
The log is kept from the checkpoint before the certified one, as a way back if that rots, so a burst came on top of two whole stretches between checkpoints.

| Option | Verdict |
|---|---|
| Subtract the burst in the test | Done for a while. It hid the peak. |
| End a round where a checkpoint falls due | Rounds would wait for checkpoints under heavy traffic. Not built. |
| Keep no way back | The usual peak halves and the burst stays, so the ratio gets worse. Not built. |
| A budget from the head's terms | A unit of work takes 140 to 480 bytes of log, so one figure is loose for some traffic and always reached by other. Not built. |
| Cut into the way back once the log is over twice its usual stretch and a segment | Chosen. The usual stretch is the median of the last three, so one burst does not move it, and a lasting change does within two checkpoints. |

That lap now peaks at 80,634. Of 60 seeds, 58 keep 5/4, with 1.22 at worst. In one of the others a single burst took over 100,000 bytes, and the log held nothing else.
The other was over at one sample, just after a burst. A third seed was 2% over the bound on all files, spares included.

## The peaks that are left

A few more bytes in a segment's opening once made the soak fail, so a model developer traced 24 seeds, file by file. Five had a lap that peaked at 112,000 to 151,000 bytes, against the usual 80,000.
In each of them a single parcel took 54,000 to 67,000 bytes: the soak's clients now and then send a chain of up to 300 transfers. In the three that were followed step by step,
the log then began within a segment of its certified checkpoint or the one before, and was back under 50,000 bytes at the next checkpoint.

Nothing is kept too long. The largest log was 145,833 bytes, of a limit of 262,144. Seed 1 draws no such chain today. A change that shifts its draws may give it one, and the soak then fails with no fault in the product.

The store's `recycling` test fails too if a segment has 8 bytes less room. The checkpoint's last round then lies in the segment that is being written, which is cut alone a little later.
The log keeps as many free segments as its last cut freed, so it deletes the others and reuses few. That costs speed, and neither data nor room, so it was left.

## A swollen segment was kept for reuse

Seed 1 did draw such a chain later, and all files then took 216,168 bytes, against a bound of 196,608. So something was kept too long after all. The burst had made one segment 69,632 bytes, where the others have 20,480.
It stayed that large as a free file, and again as the next spare. A free segment of over twice the usual size is now deleted.
