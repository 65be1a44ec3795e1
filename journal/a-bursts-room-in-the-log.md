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
