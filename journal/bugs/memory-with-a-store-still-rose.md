# A node with a store still grew in memory

**Not reproduced, and not ruled out.** Found by [an hour's soak](../decisions/volumes.md#an-audited-hour), in which that member's memory rose from 102 to 155 MiB.

**Tried.** `scripts/soak.py` for 18 minutes at 1,000 transfers a second, on a debug build and an overloaded machine. In its six laps that member had 85, 99, 116, 94, 121 and 118 MiB, and the one with no store 73 to 82. None of 2,097 old look-ups got a wrong answer. But the store grew only to 245 MiB, against 855 in the hour, and each lap's restarts would hide a slow leak.

**By reading.** The caches on that path have bounds: 192 groups of blocks (48 MiB), 4,096 pages, 128 blocks, 256 borrowed tables and the answers for 32,768 keys. They fill only as history grows, which would explain the rise. Some hours with no restarts would settle it.

**Test.** None.
