# A move misses a reader that the book cannot note

**Open. Found by** the model that made the book note readers. A second copy of the wallet notes a new reader with a link. It cannot once the head has stopped saving, or while it cannot pay. A move that lacks that copy's journal then passes, and unread income comes back as a `sweep`.

**Options.** The fix's author called this a limit, as nothing tells it from a firm with no reader. But the two need not be told apart: a move could ask for `--credited` for any income that no known reader or webhook has passed. That has not been built. Every wallet that only pays would then need the flag, and a late second reader would still be missed.

**Test.** `nor_by_a_reader_that_first_asks_such_a_wallet_after_the_settlement`, expected to fail.
